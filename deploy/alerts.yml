# Prometheus rules for one ledger. `runbook` names the procedure to follow.
groups:
  - name: quorumsync
    rules:
      - alert: QuorumsyncLedgerHalted
        # The median, because a faulty authority can report false progress.
        expr: (quantile(0.5, changes(quorumsync_authority_certified_through[1m])) or vector(0)) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No checkpoint was certified for a minute."
          runbook: docs/runbook.md#lost-quorum

      - alert: QuorumsyncQuorumAtRisk
        expr: |
          (sum(quorumsync_authority_is_active unless quorumsync_authority_is_disk_full == 1) or vector(0))
            <= floor(2 * count(up{job="quorumsync-authority"}) / 3) + 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Only {{ $value }} authorities vote, so the quorum survives no further failure."
          runbook: docs/runbook.md#lost-quorum

      - alert: QuorumsyncNodeDown
        expr: up{job=~"quorumsync-.+"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#a-node-is-down

      - alert: QuorumsyncMirrorBehind
        expr: quorumsync_sync_behind{job="quorumsync-mirror"} == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses current reads."
          runbook: docs/runbook.md#a-mirror-is-behind

      - alert: QuorumsyncNodeNotGaining
        expr: |
          quorumsync_lag_ms > 60000
            and deriv(quorumsync_lag_ms[5m]) >= 0
            and deriv(quorumsync_sync_missing_bytes[5m]) >= 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lags by more than a minute, and its backlog does not shrink."
          runbook: docs/runbook.md#a-mirror-is-behind

      - alert: QuorumsyncAuthorityInactive
        expr: quorumsync_authority_is_active == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is starting or fenced, and does not vote."
          runbook: docs/runbook.md#an-authority-lost-its-disk

      - alert: QuorumsyncDiskFull
        expr: quorumsync_sync_is_disk_full == 1 or quorumsync_authority_is_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full."
          runbook: docs/runbook.md#a-disk-is-full

      - alert: QuorumsyncDiskDamaged
        expr: quorumsync_sync_damaged_item_count > 0 or increase(quorumsync_sync_chunks_repaired_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data on its disk."
          runbook: docs/runbook.md#a-disk-is-damaged

      - alert: QuorumsyncClockSkewed
        expr: quorumsync_authority_is_clock_skewed == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is more than 5 s from the median. Check NTP."

      - alert: QuorumsyncAuthenticationFailing
        expr: quorumsync_warnings > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot authenticate an authority. Its status has the cause."

      - alert: QuorumsyncPeerProvenFaulty
        expr: max(quorumsync_sync_banned_peers) > (max(quorumsync_sync_banned_peers offset 1d) or vector(0))
        labels: { severity: critical }
        annotations:
          summary: "A node was proven faulty within the last day."
          runbook: docs/runbook.md#a-peer-is-proven-faulty
