# The least that Prometheus needs. Each acceptor runs with `--metrics` and its own private address, such as 10.0.0.1:7401.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: keelwright
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]
