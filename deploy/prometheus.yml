# A sample: replace the targets. The alerts and the dashboard rely on the two `job` labels.
global:
  # A node takes up to about 8 s to notice a problem, so its alert fires within 10 s.
  # This is also the timeout of a scrape: raise it for a node with a round trip above 300 ms.
  scrape_interval: 1s
  evaluation_interval: 2s

rule_files:
  - alerts.yml

# One entry and one token per node, because a faulty node could use a shared token at the others.
# List every authority: the alerts derive the committee's size from these entries.
scrape_configs:
  - &node
    job_name: authority-0
    authorization: { credentials_file: authority-0.token }
    static_configs: [{ targets: ["authority-0.example.com:7480"], labels: { job: quorumsync-authority } }]
    scheme: https
    # For a private certificate authority:
    # tls_config: { ca_file: ca.crt }
    # The remaining settings limit what a faulty node can do to Prometheus.
    follow_redirects: false
    honor_timestamps: false
    body_size_limit: 1MB
    sample_limit: 1000
    # Only known series are kept, because each new name or label value takes memory for hours.
    metric_relabel_configs:
      # Add any label that you give your targets.
      - { action: labelkeep, regex: "__name__|job|instance|kind" }
      - action: keep
        source_labels: [__name__, kind]
        regex: "\
          quorumsync_authority_(built_through|busy_ms_checkpoint_builds|busy_ms_log_writes|busy_ms_signature_checks|\
          busy_ms_state_machine|certified_through|certified_time_offset_ms|clock_offset_ms|\
          commitments_accepted_total|commitments_attested_total|commitments_dropped_total|commitments_overdue_total|\
          commitments_resent_total|cuts_proposed_total|cuts_rejected_total|epoch|finalized_through|finalized_view|\
          ignored_clock_step_ms|is_active|is_certified_time_skewed|is_clock_skewed|is_disk_full|\
          latencies_agreement_p(50|99)_ms|latencies_batching_p(50|99)_ms|latencies_certification_p(50|99)_ms|\
          latencies_proposal_p(50|99)_ms|latencies_replication_p(50|99)_ms|latencies_signing_p(50|99)_ms|\
          latencies_storage_p(50|99)_ms|latencies_total_p(50|99)_ms|messages_throttled_total|pulls_sent_total|\
          pulls_served_total|signed_through|suspended_leaders|unordered_bytes|updates_committed_total|\
          updates_duplicate_total|updates_rate_limited_total|updates_rejected_total);|\
          quorumsync_sync_(audits_passed_total|banned_peers|behind|bytes_per_second|bytes_served_total|\
          checkpoint_latencies_correction_p(50|99)_ms|checkpoint_latencies_feed_p(50|99)_ms|\
          checkpoint_latencies_manifest_p(50|99)_ms|checkpoint_latencies_store_p(50|99)_ms|refills_requested_total|\
          checkpoints_from_chunks_total|checkpoints_from_feed_total|checkpoints_from_sketch_total|\
          chunk_wire_bytes_total|\
          chunk_requests_overdue_total|chunks_repaired_total|damaged_item_count|extra_updates_in_guess_total|\
          fallbacks_to_chunks_total|feed_child_count|feed_parents|feed_parents_replaced_total|forked_at|incidents_total|\
          is_disk_full|largest_sketches_failed_total|messages_rate_limited_total|missing_bytes|oldest_checkpoint|\
          probe_latencies_answered_p(50|99)_ms|probe_latencies_pacing_p(50|99)_ms|\
          probe_latencies_satisfied_p(50|99)_ms|probes_sent_total|sketches_decoded_total|sketches_failed_total|\
          stored_through|target|time_left_s|update_bytes_by_audit_total|update_bytes_by_digest_total|\
          update_bytes_by_feed_total|update_bytes_by_range_total|update_bytes_from_authorities_total|\
          update_bytes_from_other_zones_total|update_bytes_total|updates_missing_from_guess_total|\
          updates_recovered_by_sketch_total|usable_peer_count|verified_through|watermark);|\
          quorumsync_archive_(archived_through|bytes_verified_total|bytes_written_total|failures_total|lag_ms|\
          missing_checkpoint_count|segments_damaged_total|segments_written_total|snapshots_written_total);|\
          quorumsync_http_(client_errors|rate_limited_requests|request_time_us|requests|server_errors|\
          slow_requests)_total;|\
          quorumsync_source_archive_(bytes_read_total|failures_total|last_checkpoint);|\
          quorumsync_era_(first_checkpoint|members|number|quorum|rules_version|standbys);|\
          quorumsync_authority_(era|era_change_(expires_at_ms|ready_members|required_ready_count)|excluded_leaders|\
          is_in_handover|is_member);|\
          quorumsync_sync_(conflicting_era|probes_relayed_total|relayed_probes_late_total);|\
          quorumsync_disk_(available_bytes|time_until_full_s|used_bytes);|\
          quorumsync_(dropped_log_line_count|is_ready|lag_ms|problems|stored_through|warnings|watermark);|\
          quorumsync_problem;(archive_damaged|archive_failed|\
          authority_unreachable|behind|certified_time_skewed|clock_skewed|connection_limit|\
          connection_rejected|damaged_data|disk_full|disk_hung|disk_slow|duplicate_identity|invalid_messages|\
          ledger_forked|ledger_stalled|log_output_blocked|not_voting|proven_offender|shared_address|task_stalled|\
          era_conflict|upgrade_required)"

  - <<: *node
    job_name: authority-1
    authorization: { credentials_file: authority-1.token }
    static_configs: [{ targets: ["authority-1.example.com:7480"], labels: { job: quorumsync-authority } }]

  - <<: *node
    job_name: authority-2
    authorization: { credentials_file: authority-2.token }
    static_configs: [{ targets: ["authority-2.example.com:7480"], labels: { job: quorumsync-authority } }]

  - <<: *node
    job_name: authority-3
    authorization: { credentials_file: authority-3.token }
    static_configs: [{ targets: ["authority-3.example.com:7480"], labels: { job: quorumsync-authority } }]

  - <<: *node
    job_name: mirror-0
    authorization: { credentials_file: mirror-0.token }
    static_configs: [{ targets: ["mirror-0.example.com:7480"], labels: { job: quorumsync-mirror } }]
