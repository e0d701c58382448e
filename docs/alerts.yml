# Example rules for a Prometheus that scrapes every node of one cluster.
groups:
  - name: winnow
    rules:
      - alert: WinnowHasAnAlarm
        expr: max(winnow_alarms) > 0
        labels: { severity: page }
        annotations: { summary: "The column alarms of sys.coverage says what is wrong." }
      - alert: WinnowHasNoLeader
        expr: sum(winnow_leader) == 0 or absent(winnow_leader)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "There is no majority, so writes and reads are refused." }
      - alert: WinnowWatermarkIsStale
        expr: max(winnow_watermark_age_seconds) > 5
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Acknowledged rows are not readable. sys.coverage says what holds them back." }
      - alert: WinnowNodeIsDown
        expr: max(winnow_nodes_down) > 0
        for: 2m
        labels: { severity: ticket }
      - alert: WinnowNodeDoesNotServe
        expr: winnow_start_waited_seconds > 120
        labels: { severity: page }
        annotations: { summary: "Its /health and its log say what it waits for." }
      - alert: WinnowCertificateExpires
        expr: winnow_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
      - alert: WinnowCertificateIsRefused
        expr: winnow_certificate_refused > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The node's log says why." }
      - alert: WinnowCopiesAreMissing
        expr: max(winnow_copies_missing) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Repair has not restored every copy." }
      - alert: WinnowDiskIsFilling
        expr: predict_linear(winnow_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} will be full within a day." }
      - alert: WinnowHeapIsFull
        expr: min_over_time(winnow_heap_used_bytes[10m]) / winnow_heap_max_bytes > 0.9
        labels: { severity: ticket }
        annotations: { summary: "Collections free little on {{ $labels.instance }}. Raise --memory." }
      - alert: WinnowQueriesAreSlow
        expr: histogram_quantile(0.95, sum by (le) (rate(winnow_query_seconds_bucket[5m]))) > 5
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "See pg_stat_activity." }
      - alert: WinnowFeedIsResending
        expr: >
          sum by (table, role) (rate(winnow_feed_resends_total[10m]))
          / sum by (table, role) (rate(winnow_feed_rows_total[10m])) > 0.5
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Most of what {{ $labels.role }} sends to {{ $labels.table }} is excluded." }
      # Fit the times to your feeds: one that rests at night needs a longer silence, or a rule of its own.
      - alert: WinnowFeedIsSilent
        expr: >
          sum by (table, role) (increase(winnow_feed_rows_total[1d])) > 0
          unless sum by (table, role) (increase(winnow_feed_rows_total[15m])) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.role }} has sent nothing to {{ $labels.table }} for 15 minutes." }
      # This metric comes from examples/differing.py, and not from the nodes.
      - alert: WinnowResendsDiffer
        expr: max_over_time(winnow_resends_differing[1h]) > 0
        labels: { severity: ticket }
        annotations: { summary: "A key came again with other values. See excluded.{{ $labels.table }} WHERE _differs." }
      - alert: WinnowClientsAreRefused
        expr: sum(rate(winnow_client_errors_total{sqlstate=~"57P03|40003|53...|XX..."}[5m])) > 0.1
        for: 5m
        labels: { severity: ticket }
      - alert: WinnowKafkaConsumerIsFailing
        expr: sum by (subscription) (rate(winnow_kafka_failures_total[2m])) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "See sys.subscriptions." }
      - alert: WinnowKafkaConsumerIsBehind
        expr: sum by (subscription) (winnow_kafka_lag) > 1000000
        for: 15m
        labels: { severity: ticket }
      - alert: WinnowKafkaConsumerIsHeldBack
        expr: winnow_kafka_lag > 0 and rate(winnow_kafka_rows_total[2m]) == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Messages wait, and none is stored. See sys.subscriptions on this node." }
      - alert: WinnowKafkaMessagesAreRejected
        expr: sum by (subscription) (increase(winnow_kafka_rejected_total[10m])) > 0
        labels: { severity: ticket }
        annotations: { summary: "See the table {{ $labels.subscription }}_rejected." }
