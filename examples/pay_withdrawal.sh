#!/usr/bin/env bash
# Pays a withdrawal at most once, however often it is run, killed or run twice at the same time.
# Usage: pay_withdrawal.sh PREFIX SIGN_ARGUMENTS...
# PREFIX names the withdrawal; attempt N is the file PREFIX.N.json. Never delete these files.
# The exit status is 0 if it is paid, and 3 if it is saved without effect. After any other, run it again.
set -euo pipefail
prefix=$1
shift

for ((attempt = 1; ; attempt++)); do
  file=$prefix.$attempt.json
  [[ -e $file ]] || quorumsync sign "$@" --output "$file"
  # An earlier run may have been killed before the file's name was durable.
  sync "$(dirname "$file")"
  quorumsync submit --signed "$file" && exit 0

  reply=$(quorumsync update "$(jq -r .id "$file")" --verify --json)
  case $(jq -r '.update.outcome // .status' <<<"$reply") in
    applied) exit 0 ;;
    expired) ;; # Proven, so only now is another signature safe.
    not_found) exit 1 ;;
    *) exit 3 ;;
  esac
done
