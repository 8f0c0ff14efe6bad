# Scrapes a cluster that has TLS and tokens on. Paths are relative to this file. See docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: orthant
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: prometheus-token
    static_configs:
      - targets: ["10.0.1.1:7700", "10.0.2.1:7700", "10.0.3.1:7700"]
