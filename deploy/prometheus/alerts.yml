# Every controller exports the whole cluster's metrics, so each rule takes the maximum over them.
groups:
  - name: shadowtee
    rules:
      - alert: ShadowteeLedgerUnbalanced
        expr: min(shadowtee_ledger_balanced) == 0 or min(shadowtee_run_ledger_balanced) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The ledger does not reconcile, so reports cannot be trusted.
      - alert: ShadowteeUnavailable
        expr: max by (source) (shadowtee_source_up) == 0 or absent(shadowtee_source_up)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The log or the controller does not answer. Users are unaffected.
      - alert: ShadowteeReplicaBehind
        expr: max by (shard, node) (shadowtee_replica_lag_entries) > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} lacks its replica on {{ $labels.node }}. One more failure stops it."
      - alert: ShadowteeShardFull
        expr: max by (shard) (shadowtee_shard_full) == 1
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has no disk space. Add some, or lower storage.retention_bytes."
      - alert: ShadowteeMaskingMismatch
        expr: min by (node) (shadowtee_agent_fingerprint_active) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Agent {{ $labels.node }} has another key or policy, so its captures are refused."
      - alert: ShadowteeNodeSilent
        expr: max by (role, node) (shadowtee_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.node }} is silent."
      - alert: ShadowteeDroppingCaptures
        expr: >-
          max by (reason) (rate(shadowtee_requests_dropped_total[5m]))
          > scalar(max(rate(shadowtee_requests_copied_total[5m]))) * 0.001
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 0.1% of requests are dropped as {{ $labels.reason }}."
      - alert: ShadowteeRunLagging
        expr: >-
          max by (run) (shadowtee_run_lag_seconds) > 300
          and max by (run) (deriv(shadowtee_run_lag_seconds[10m])) > 0
          and max by (run) (shadowtee_run_running) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Run {{ $labels.run }} is falling behind. Past replay.max_lag it sheds sessions."
      - alert: ShadowteeCandidateRefused
        # `increase` misses the refusals before a run's first scrape, such as those at start-up.
        expr: >-
          max by (run) (increase(shadowtee_run_refusals_total{side="candidate"}[10m])) > 0
          or (max by (run) (shadowtee_run_refusals_total{side="candidate"}) > 0
          unless max by (run) (shadowtee_run_refusals_total{side="candidate"} offset 10m))
        labels: {severity: info}
        annotations:
          summary: "The candidate of run {{ $labels.run }} tried to reach an undeclared destination."
