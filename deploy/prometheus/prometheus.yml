# An example. The alert rules and the dashboard rely on the two job names.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tuvalo-validator
    static_configs:
      - targets: ["127.0.0.1:7404"]
  - job_name: tuvalo-observer
    static_configs:
      - targets: ["127.0.0.1:8080"]
