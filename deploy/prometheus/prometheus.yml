# The alert rules and the dashboard select the two jobs by these names. Use `private_listen` as the target if it is set.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: zinvault-node
    static_configs:
      - targets: ["localhost:9000"]
  - job_name: zinvault-gateway
    static_configs:
      - targets: ["localhost:9100"]
