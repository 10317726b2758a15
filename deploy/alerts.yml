# Prometheus rules for one ledger. `runbook` names the procedure to follow.
#
# A faulty node can export any series and value, but cannot choose its `job` or `instance`. So each
# rule reduces a node to one series. Otherwise a node could count twice, or make the whole rule fail
# with two series that differ only in a label that the rule overwrites.
groups:
  # These fire within 10 s of the fault. They read no range, so frequent evaluations are cheap.
  - name: quorumsync-immediate
    interval: 500ms
    rules:
      - alert: QuorumsyncNodeProblem
        # A proof never expires, so it has an alert of its own.
        expr: group by (job, instance, kind) (quorumsync_problem{kind!="proven_offender"} == 1)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}. Its status has the details."
          runbook: docs/monitoring.md#problems

      - alert: QuorumsyncLedgerForked
        expr: count(group by (instance) (quorumsync_problem{kind="ledger_forked"} == 1))
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes report that the ledger has forked."
          runbook: docs/monitoring.md#problems

      - alert: QuorumsyncLedgerStalled
        # Up to f authorities can report a false stall. If more than f are down, one report suffices.
        expr: |
          count(group by (instance) (quorumsync_problem{job="quorumsync-authority",kind="ledger_stalled"} == 1))
            >= count(group by (instance) (up{job="quorumsync-authority"})) / 3
          or count(group by (instance) (quorumsync_problem{job="quorumsync-authority",kind="ledger_stalled"} == 1))
            and count(group by (instance) (up{job="quorumsync-authority"} == 0))
              >= count(group by (instance) (up{job="quorumsync-authority"})) / 3
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} authorities have seen no new checkpoint for 5 s."
          runbook: docs/runbook.md#lost-quorum

      - alert: QuorumsyncDiskFull
        expr: group by (job, instance) (quorumsync_sync_is_disk_full == 1 or quorumsync_authority_is_disk_full == 1)
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full."
          runbook: docs/runbook.md#a-disk-is-full

  - name: quorumsync
    rules:
      - alert: QuorumsyncLedgerHalted
        # This also covers authorities that answer no scrape. Up to f can report false progress.
        expr: |
          (
            count(group by (instance) (
              changes(quorumsync_authority_certified_through{job="quorumsync-authority"}[1m]) > 0
                unless on (job, instance) quorumsync_problem{kind="ledger_stalled"} == 1
                unless on (job, instance) up == 0
            )) or vector(0)
          ) < count(group by (instance) (up{job="quorumsync-authority"})) / 3
            or absent(up{job="quorumsync-authority"})
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The authorities certify no checkpoints."
          runbook: docs/runbook.md#lost-quorum

      - alert: QuorumsyncQuorumAtRisk
        # Standbys and retired authorities count on neither side, also for a day after they have stopped.
        expr: |
          (
            count(group by (instance) (
              quorumsync_authority_is_active{job="quorumsync-authority"} == 1
                unless on (job, instance) quorumsync_authority_is_member == 0
            )) or vector(0)
          ) <= floor(2 * count(group by (instance) (
            up{job="quorumsync-authority"}
              unless on (job, instance) last_over_time(quorumsync_authority_is_member[1d]) == 0
          )) / 3) + 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} members are ready, so the quorum survives no further failure."
          runbook: docs/runbook.md#lost-quorum

      - alert: QuorumsyncNodeDown
        # A node in a crash loop answers some scrapes.
        expr: group by (job, instance) (up{job=~"quorumsync-.+"} == 0 or resets(up{job=~"quorumsync-.+"}[5m]) >= 4)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#a-node-is-down

      - alert: QuorumsyncMirrorBehind
        expr: group by (job, instance) (quorumsync_sync_behind{job="quorumsync-mirror"} == 1)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses current reads."
          runbook: docs/runbook.md#a-mirror-is-behind

      - alert: QuorumsyncNodeNotGaining
        expr: |
          group by (job, instance) (
            quorumsync_lag_ms > 60000
              and deriv(quorumsync_lag_ms[5m]) >= 0
              and deriv(quorumsync_sync_missing_bytes[5m]) >= 0
          )
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lags by more than a minute, and its backlog does not shrink."
          runbook: docs/runbook.md#a-mirror-is-behind

      - alert: QuorumsyncAuthorityInactive
        expr: group by (job, instance) (quorumsync_authority_is_active{job="quorumsync-authority"} != 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its status has the cause."
          runbook: docs/monitoring.md#problems

      - alert: QuorumsyncDiskDamaged
        expr: |
          group by (job, instance) (
            quorumsync_sync_damaged_item_count > 0 or increase(quorumsync_sync_chunks_repaired_total[1h]) > 0
          )
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data on its disk."
          runbook: docs/runbook.md#a-disk-is-damaged

      - alert: QuorumsyncDiskFilling
        expr: min by (job, instance) (quorumsync_disk_time_until_full_s < 6 * 3600)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#a-disk-is-full

      - alert: QuorumsyncArchiveLagging
        expr: group by (job, instance) (quorumsync_archive_lag_ms > 15 * 60000)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.instance }} lags by more than 15 minutes."
          runbook: docs/archives.md#failures

      - alert: QuorumsyncClockSkewed
        expr: group by (job, instance) (quorumsync_authority_is_clock_skewed == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is more than 5 s from the median. Check NTP."

      - alert: QuorumsyncAuthenticationFailing
        expr: group by (job, instance) (quorumsync_warnings > 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot authenticate an authority. Its status has the cause."

      - alert: QuorumsyncPeerProvenFaulty
        # A node knows more offenders than both it and the median authority did a day ago. The
        # latter keeps a new node from reporting old offenders.
        expr: |
          group(
            quorumsync_sync_banned_peers > scalar(quantile(0.5,
              max by (instance) (quorumsync_sync_banned_peers{job="quorumsync-authority"} offset 1d >= 0)
                or 0 * group by (instance) (up{job="quorumsync-authority"})
            ))
              unless quorumsync_sync_banned_peers <= quorumsync_sync_banned_peers offset 1d
          )
        labels: { severity: critical }
        annotations:
          summary: "A node was proven faulty within the last day. Status names it."
          runbook: docs/runbook.md#a-peer-is-proven-faulty
