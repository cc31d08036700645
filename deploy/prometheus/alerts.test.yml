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
  - interval: 1m
    input_series:
      - series: shadowtee_run_refusals_total{run="1", side="candidate"}
        values: 2x30
    alert_rule_test:
      - eval_time: 2m
        alertname: ShadowteeCandidateRefused
        exp_alerts:
          - exp_labels: {run: "1", severity: info}
            exp_annotations:
              summary: The candidate of run 1 tried to reach an undeclared destination.
      - eval_time: 20m
        alertname: ShadowteeCandidateRefused
