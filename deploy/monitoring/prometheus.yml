# Scrapes the admin ports of one cluster. The alert rules expect the job name hivelane.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: hivelane
    scheme: https
    tls_config:
      ca_file: /etc/hivelane/ca.pem # client/ca.pem from `hivelane credentials`
      server_name: localhost # Every generated certificate is valid for this name.
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401", "10.0.0.4:7401"]
