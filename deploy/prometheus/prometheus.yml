# Paths are relative to this file. deploy/README.md says how to make the three that are missing.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # The rules and the dashboard take one job of this name for one cluster.
  - job_name: driftwood
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: token }
    file_sd_configs:
      - files: [edges.json]
