# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'hindsight_ledger_member_ready{job="hindsight", instance="g1", node="db1"}', values: 1x30 }
      - { series: 'hindsight_ledger_member_ready{job="hindsight", instance="g1", node="db2"}', values: 1x5 0x25 }
      - { series: 'hindsight_node_disk_size_bytes{job="hindsight", instance="g1", node="db1"}', values: 1000x30 }
      - { series: 'hindsight_node_disk_free_bytes{job="hindsight", instance="g1", node="db1"}', values: 900-10x30 }
      - { series: 'hindsight_node_disk_size_bytes{job="hindsight", instance="g1", node="db2"}', values: 1000x30 }
      - { series: 'hindsight_node_disk_free_bytes{job="hindsight", instance="g1", node="db2"}', values: 500x30 }
      - { series: 'hindsight_node_history_fill_ratio{job="hindsight", instance="g1", node="db1"}', values: 0.5x30 }
      - { series: 'hindsight_node_history_fill_ratio{job="hindsight", instance="g1", node="db2"}', values: 0.5x19 0.8x10 }
      - { series: 'hindsight_node_certificate_end_timestamp_seconds{job="hindsight", instance="g1", node="db1"}', values: 86400x30 }
      - { series: 'hindsight_node_certificate_end_timestamp_seconds{job="hindsight", instance="g1", node="db2"}', values: 8640000x30 }
      - { series: 'hindsight_store_writable{job="hindsight", instance="g1", store="genes"}', values: 0x30 }
      - { series: 'hindsight_store_out_of_service{job="hindsight", instance="g1", store="genes"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="HindsightLedgerMemberMissing", node="db2"}', value: 1 }
          - { labels: '{alertname="HindsightStoreOutOfService"}', value: 1 }
          - { labels: '{alertname="HindsightDiskFilling", node="db1"}', value: 1 }
          - { labels: '{alertname="HindsightHistoryEnding", node="db2"}', value: 1 }
          - { labels: '{alertname="HindsightCertificateEnding", node="db1"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'hindsight_request_seconds_count{job="hindsight", instance="late", route="sparql"}', values: 0x30 }
      - { series: 'hindsight_request_failures_total{job="hindsight", instance="late", route="sparql", code="DEADLINE"}', values: 1+5x30 }
      - { series: 'hindsight_request_seconds_count{job="hindsight", instance="left", route="sparql"}', values: 0+1000x30 }
      - { series: 'hindsight_request_failures_total{job="hindsight", instance="left", route="sparql", code="DEADLINE"}', values: 1+5x30 }
      - { series: 'hindsight_request_failures_total{job="hindsight", instance="left", route="sparql", code="CANCELLED"}', values: 1+500x30 }
      - { series: 'hindsight_request_seconds_count{job="hindsight", instance="named", route="api"}', values: 0+1000x30 }
      - { series: 'hindsight_request_failures_total{job="hindsight", instance="named", route="api", code="SERVICE_FAILED"}', values: 1+500x30 }
      - { series: 'hindsight_request_seconds_bucket{job="hindsight", instance="named", route="api", le="1"}', values: 0x30 }
      - { series: 'hindsight_request_seconds_bucket{job="hindsight", instance="named", route="api", le="2"}', values: 0+1000x30 }
      - { series: 'hindsight_request_seconds_bucket{job="hindsight", instance="named", route="api", le="+Inf"}', values: 0+1000x30 }
      - { series: 'hindsight_request_failures_total{job="hindsight", instance="named", route="api", code="OVERLOADED"}', values: 1+15x30 }
      - { series: 'hindsight_version{job="hindsight", instance="back"}', values: 900 stale _x20 5+1x7 }
      - { series: 'hindsight_version{job="hindsight", instance="on"}', values: 900 stale _x20 900+1x7 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="HindsightRequestsTimeOut", instance="late"}', value: 1 }
          - { labels: '{alertname="HindsightRequestsFail", instance="left"}', value: 1 }
          - { labels: '{alertname="HindsightRequestsFail", instance="named"}', value: 1 }
          - { labels: '{alertname="HindsightQueriesSlow", instance="named"}', value: 1 }
          - { labels: '{alertname="HindsightVersionWentBack", instance="back"}', value: 1 }
  - interval: 1m
    input_series:
      - { series: 'hindsight_source_age_seconds{job="hindsight", instance="g1", store="down"}', values: 0+60x30 }
      - { series: 'hindsight_source_failed_refreshes{job="hindsight", instance="g1", store="down"}', values: 0+1x30 }
      - { series: 'hindsight_source_max_age_seconds{job="hindsight", instance="g1", store="down"}', values: 600x30 }
      - { series: 'hindsight_source_age_seconds{job="hindsight", instance="g1", store="well"}', values: 100x30 }
      - { series: 'hindsight_source_failed_refreshes{job="hindsight", instance="g1", store="well"}', values: 0x30 }
      - { series: 'hindsight_source_max_age_seconds{job="hindsight", instance="g1", store="well"}', values: 600x30 }
    promql_expr_test:
      - expr: count by (alertname, store) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="HindsightSourceFailing", store="down"}', value: 1 }
          - { labels: '{alertname="HindsightSourceTooOld", store="down"}', value: 1 }
