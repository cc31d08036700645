rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: shadowtee_requests_copied_total
        values: 0+60000x30
      - series: shadowtee_requests_dropped_total{reason="late"}
        values: 0+600x30
      - series: shadowtee_requests_dropped_total{reason="aborted"}
        values: 0+6x30
    alert_rule_test:
      - eval_time: 20m
        alertname: ShadowteeDroppingCaptures
        exp_alerts:
          - exp_labels: {reason: late, severity: warning}
            exp_annotations:
              summary: More than 0.1% of requests are dropped as late.
