# Scrapes a local cluster. For real machines, list every gateway and add the last three settings.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: hindsight
    static_configs:
      - targets: ["127.0.0.1:7070", "127.0.0.1:7071"]
    # scheme: https
    # tls_config: { ca_file: authority.pem }
    # authorization: { credentials_file: token }
