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
    metric_relabel_configs: [{ action: keep, source_labels: [__name__], regex: "quorumsync_.+" }]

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
