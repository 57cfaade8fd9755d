# Scrapes a fleet made by `quorate cluster found`. Copy ca.pem, client.token and alerts.yml beside this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: quorate
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: client.token }
    static_configs:
      # The column CLIENTS of `quorate fleet nodes`.
      - targets: ["10.0.1.10:7401", "10.0.1.10:7403", "10.0.2.10:7401"]
  - job_name: quorate-daemons
    static_configs:
      # The `--listen` address of each signer, executor and relay.
      - targets: ["10.0.3.10:9100"]
