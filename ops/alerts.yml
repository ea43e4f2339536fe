# Prometheus alert rules. They assume one scrape job per pool, and DeedNodeDown that it is named
# "deed". docs/operations.md says what to do about each alert.
groups:
  - name: deedstore
    rules:
      - alert: DeedNodeDown
        expr: >-
          up{job="deed"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
      - alert: DeedWriteUnresolved
        expr: >-
          deed_unresolved_segment_age_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot prove the outcome of a write"
      - alert: DeedOperationsUnresolved
        expr: >-
          sum without (outcome) (rate(deed_operations_total{outcome="unresolved"}[5m]))
          > 0.001 * sum without (outcome) (rate(deed_operations_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers more than 0.1% of operations with unresolved"
      - alert: DeedLogClosed
        expr: >-
          deed_log_open == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot open a log"
      - alert: DeedPublishLatencyHigh
        expr: >-
          histogram_quantile(0.99,
          sum by (job, le) (rate(deed_publish_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 publish latency exceeds 1 s"
      - alert: DeedStoreErrors
        expr: >-
          rate(deed_store_errors_total[5m])
          > 0.05 * sum without (method) (rate(deed_store_requests_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of the store requests of {{ $labels.instance }} fail"
      - alert: DeedCredentialRefreshFailing
        expr: >-
          increase(deed_store_credential_refresh_failures_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot refresh its store credentials"
      - alert: DeedStoreAccessDenied
        expr: >-
          deed_store_access_denied == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store rejects the credentials of {{ $labels.instance }}"
      - alert: DeedCertificateExpiring
        expr: >-
          deed_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a week"
      - alert: DeedReloadFailed
        expr: >-
          increase(deed_api_failed_reloads_total[15m]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} kept its previous tokens, keys and certificate"
      - alert: DeedRequestsDenied
        expr: >-
          rate(deed_api_denied_requests_total[5m])
          + rate(deed_gateway_denied_requests_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps denying requests"
      - alert: DeedGatewayErrors
        expr: >-
          rate(deed_gateway_server_errors_total[5m]) > 0.01 * rate(deed_gateway_requests_total[5m])
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of the gateway requests of {{ $labels.instance }} fail"
      - alert: DeedLeadersFenced
        expr: >-
          sum by (job) (increase(deed_node_leaders_fenced_total[15m])) > 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes keep taking over from leaders that do not answer"
      - alert: DeedCorruption
        expr: >-
          increase(deed_data_missing_objects_total[15m]) > 0
          or increase(deed_attempt_corrupt_reads_total[15m]) > 0
          or increase(deed_node_corrupt_errors_total[15m]) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} read a damaged or missing object"
      - alert: DeedCollectorStopped
        expr: >-
          max by (job) (deed_collector_stopped) == 1
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "The collector found its index inconsistent, and deletes nothing"
      - alert: DeedCollectorStateUnreadable
        expr: >-
          max by (job) (deed_collector_state_readable) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "No node can read the collector's state"
      # Only a committed round updates the backlog, so the operations count too.
      - alert: DeedCollectorStalled
        expr: >-
          max by (job) (changes(deed_collector_committed_round[30m])) == 0
          and max by (job) (deed_collector_backlog_objects) > 0
          or max by (job) (changes(deed_collector_committed_round[1h])) == 0
          and sum by (job) (increase(deed_operations_total{outcome="committed"}[1h])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The collector commits no round despite a backlog or new operations"
      - alert: DeedCollectorBacklogHigh
        expr: >-
          max by (job) (deed_collector_backlog_bytes) > 1e9
          and max by (job) (deed_collector_backlog_bytes / deed_pool_physical_bytes) > 0.5
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "More than half of the pool is unreferenced"
