# Prometheus configuration for one cluster. Replace the targets with the addresses in cluster.yaml.
# `epochvol certificate issue monitor prometheus` creates the certificate.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [/usr/share/epochvol/alerts.yaml]
scrape_configs:
  - job_name: epochvol-nodes
    scheme: https
    tls_config: &monitor
      ca_file: /etc/prometheus/monitors/prometheus/ca-cert.pem
      cert_file: /etc/prometheus/monitors/prometheus/client-cert.pem
      key_file: /etc/prometheus/monitors/prometheus/client-key.pem
    static_configs:
      - targets: ["10.0.1.1:11200", "10.0.2.1:11200", "10.0.3.1:11200"] # Each control_address
  - job_name: epochvol-controllers
    scheme: https
    tls_config: *monitor
    static_configs:
      - targets: ["10.0.1.1:11400", "10.0.2.1:11400", "10.0.3.1:11400"] # Each api_address
  # 63 series for each active volume. Enable it if your Prometheus has room for them.
  # - job_name: epochvol-volumes
  #   metrics_path: /metrics/volumes
  #   scrape_interval: 60s
  #   scheme: https
  #   tls_config: *monitor
  #   static_configs:
  #     - targets: ["10.0.1.1:11200", "10.0.2.1:11200", "10.0.3.1:11200"] # Each control_address
