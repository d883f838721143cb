global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - gateway-alerts.yml

scrape_configs:
  # The alerts and the dashboard find nodes by this job's name.
  - job_name: trellis
    # For a node whose API is open beyond loopback:
    # scheme: https
    # authorization: { credentials_file: /etc/prometheus/trellis.token }
    static_configs:
      - targets: ["127.0.0.1:7500"]

  - job_name: trellis-gateway
    # Beside this file: trellis gateway token gateway.toml prometheus metrics > gateway.token
    authorization: { credentials_file: gateway.token }
    static_configs:
      - targets: ["127.0.0.1:7300"]
