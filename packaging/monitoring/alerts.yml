# One group for each promise. docs/guides/monitoring.md says what to do about each alert.
groups:
  - name: exact-answers
    rules:
      # A gateway gives no version while the ledger is down, which may be for long.
      - alert: HindsightVersionWentBack
        expr: resets(hindsight_version[10m]) > 0 or min_over_time(hindsight_version[10m]) < last_over_time(hindsight_version[7d] offset 10m)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} saw the version go back, so acknowledged writes may be missing."
      # A failure's series starts at 1, which increase() would miss.
      - alert: HindsightInternalErrors
        expr: >-
          increase(hindsight_request_failures_total{code=~"CORRUPT|INTERNAL"}[10m]) > 0
          or (hindsight_request_failures_total{code=~"CORRUPT|INTERNAL"} unless last_over_time(hindsight_request_failures_total{code=~"CORRUPT|INTERNAL"}[1h] offset 10m))
        labels: { severity: critical }
        annotations:
          summary: "Requests to {{ $labels.instance }} failed with {{ $labels.code }}. See its log."
  - name: durable-writes
    rules:
      - alert: HindsightReplicaMissing
        expr: min by (job, store) (hindsight_store_missing_voters) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Store {{ $labels.store }} is short of a replica. Start or replace its node."
      - alert: HindsightStoreTakesNoWrites
        expr: max by (job, store) (hindsight_store_writable unless hindsight_store_out_of_service == 1) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Store {{ $labels.store }} takes no writes: one of its shards has no majority, or over half of the stores are down."
      - alert: HindsightStoreOutOfService
        expr: max by (job, store) (hindsight_store_out_of_service) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Store {{ $labels.store }} is waived or fenced. Start its replicas, salvage it, or drop it."
      - alert: HindsightLedgerMemberMissing
        expr: max by (job, node) (hindsight_ledger_member_ready) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The ledger is without {{ $labels.node }}. Start or replace it before another fails."
      - alert: HindsightDiskFilling
        expr: >-
          min by (job, node) (hindsight_node_disk_free_bytes / hindsight_node_disk_size_bytes) < 0.1
          or min by (job, node) (predict_linear(hindsight_node_disk_free_bytes[1h], 4 * 3600)) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} is nine tenths full, or will be full in four hours."
      - alert: HindsightHistoryEnding
        expr: max by (job, node) (hindsight_node_history_fill_ratio) > 0.75
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} will soon drop changes or rollback states early, or has. Add room, and check that backups keep up."
      - alert: HindsightAuditLinesLost
        expr: increase(hindsight_audit_lost_lines_total[10m]) > 0 or min_over_time(hindsight_audit_overdue_lines[1m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log."
  - name: explicit-failures
    rules:
      - alert: HindsightGatewayDown
        expr: up{job="hindsight"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: HindsightLedgerUnreachable
        expr: hindsight_ledger_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the ledger, so it answers nothing."
      - alert: HindsightCertificateEnding
        expr: min by (job, node) (hindsight_node_certificate_end_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.node }} ends within two weeks."
      - alert: HindsightStoreUnreachable
        expr: hindsight_store_readable == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Queries on {{ $labels.instance }} that need store {{ $labels.store }} fail."
  - name: no-lasting-regression
    rules:
      - alert: HindsightPlansKeepRegressing
        expr: rate(hindsight_leases_revoked_total[10m]) * 600 > 10 + hindsight_shapes / 10
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Learned plans on {{ $labels.instance }} keep going back to their baselines."
      - alert: HindsightSamplesLost
        expr: rate(hindsight_samples_shed_total[5m]) > 0.1 * rate(hindsight_samples_produced_total[5m])
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops over a tenth of its samples. Check the planners."
  - name: quick-refusals
    rules:
      - alert: HindsightOverloaded
        expr: >-
          sum by (job) (rate(hindsight_request_failures_total{code="OVERLOADED"}[5m]))
          > 0.01 * sum by (job) (rate(hindsight_request_seconds_count{route=~"sparql|api|update"}[5m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 1 request in 100 is refused."
      # Only requests that succeed are timed.
      - alert: HindsightRequestsTimeOut
        expr: >-
          sum by (job, instance, route) (rate(hindsight_request_failures_total{code="DEADLINE"}[5m]))
          > 0.01 * sum by (job, instance, route) (rate(hindsight_request_seconds_count[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over 1 in 100 requests to /{{ $labels.route }} on {{ $labels.instance }} run past their deadline."
      # A client with a timeout of its own hangs up.
      - alert: HindsightRequestsFail
        expr: >-
          sum by (job, instance, route, code) (rate(hindsight_request_failures_total{route=~"sparql|api|update|data|load",
          code=~"CANCELLED|SERVICE_FAILED|NOT_READY|VERSION_GONE|.*_UNREACHABLE|WRITE_.*"}[5m]))
          > ignoring (code) group_left 0.1 * sum by (job, instance, route) (rate(hindsight_request_seconds_count[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over 1 in 10 requests to /{{ $labels.route }} on {{ $labels.instance }} end with {{ $labels.code }}."
      # Every gateway reports every source, and the youngest age is the right one.
      - alert: HindsightSourceFailing
        expr: >-
          min by (job, store) (hindsight_source_age_seconds)
          and max by (job, store) (hindsight_source_failed_refreshes) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Refreshes of store {{ $labels.store }} fail, and its data is {{ $value | humanizeDuration }} old."
      - alert: HindsightSourceTooOld
        expr: >-
          min by (job, store) (hindsight_source_age_seconds)
          > max by (job, store) (hindsight_source_max_age_seconds)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Queries that need store {{ $labels.store }} fail, since its data is {{ $value | humanizeDuration }} old."
      - alert: HindsightQueriesSlow
        expr: >-
          histogram_quantile(0.99,
          sum by (job, instance, le) (rate(hindsight_request_seconds_bucket{route=~"sparql|api"}[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of queries on {{ $labels.instance }} is over 1 s."
