# Run with `promtool test rules ops/alerts_test.yml`. It covers the rules that join two metrics,
# which stay silent if their labels do not match.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'deed_operations_total{job="deed", instance="a", outcome="committed"}'
        values: 0+100x150
      - series: 'deed_operations_total{job="deed", instance="a", outcome="unresolved"}'
        values: 0+0x30 0+5x120
      - series: 'deed_store_requests_total{job="deed", instance="a", method="put"}'
        values: 0+100x150
      - series: 'deed_store_errors_total{job="deed", instance="a"}'
        values: 0+1x30 30+20x120
      - series: 'deed_collector_committed_round{job="deed", instance="a"}'
        values: 0+2x15 30+0x135
      - series: 'deed_collector_backlog_objects{job="deed", instance="a"}'
        values: 10+0x150
      - series: 'deed_collector_backlog_bytes{job="deed", instance="a"}'
        values: 3000000000+0x150
      - series: 'deed_pool_physical_bytes{job="deed", instance="a"}'
        values: 4000000000+0x150
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 140m
        exp_samples:
          - {labels: '{alertname="DeedOperationsUnresolved"}', value: 1}
          - {labels: '{alertname="DeedStoreErrors"}', value: 1}
          - {labels: '{alertname="DeedCollectorStalled"}', value: 1}
          - {labels: '{alertname="DeedCollectorBacklogHigh"}', value: 1}
  - name: No node has ever run the collector of job "no-gc", and job "idle" became idle.
    interval: 1m
    input_series:
      - series: 'deed_operations_total{job="no-gc", instance="a", outcome="committed"}'
        values: 0+0x10 100+0x140
      - series: 'deed_collector_committed_round{job="no-gc", instance="a"}'
        values: 0+0x150
      - series: 'deed_collector_backlog_objects{job="no-gc", instance="a"}'
        values: 0+0x150
      - series: 'deed_operations_total{job="idle", instance="b", outcome="committed"}'
        values: 0+0x10 100+0x140
      - series: 'deed_collector_committed_round{job="idle", instance="b"}'
        values: 0+0x11 1+0x139
      - series: 'deed_collector_backlog_objects{job="idle", instance="b"}'
        values: 0+0x150
    promql_expr_test:
      - expr: count by (alertname, job) (count_over_time(ALERTS{alertstate="firing"}[150m]))
        eval_time: 150m
        exp_samples:
          - {labels: '{alertname="DeedCollectorStalled", job="no-gc"}', value: 1}
  - name: The store has lost gc/state.
    interval: 1m
    input_series:
      - series: 'deed_collector_state_readable{job="deed", instance="a"}'
        values: 1+0x10 0+0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="DeedCollectorStateUnreadable"}', value: 1}
