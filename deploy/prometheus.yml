# A sample: replace the targets. The alerts and the dashboard rely on these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # List every authority: the quorum alert derives the committee's size from this job.
  - job_name: quorumsync-authority
    scheme: https
    authorization:
      credentials_file: quorumsync.token
    static_configs:
      - targets:
          - authority-0.example.com:7480
          - authority-1.example.com:7480
          - authority-2.example.com:7480
          - authority-3.example.com:7480

  - job_name: quorumsync-mirror
    scheme: https
    authorization:
      credentials_file: quorumsync.token
    # For a private certificate authority:
    # tls_config: { ca_file: ca.crt }
    static_configs:
      - targets:
          - mirror-0.example.com:7480
