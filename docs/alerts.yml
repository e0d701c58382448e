# Example rules for a Prometheus that scrapes every node of one cluster.
groups:
  - name: winnow
    rules:
      - alert: WinnowVerdictsInDoubt
        expr: max(winnow_alarms) > 0
        labels: { severity: page }
        annotations: { summary: "Copies of a key shard disagreed. See sys.coverage, and run winnow verify." }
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
      - alert: WinnowCopiesAreMissing
        expr: max(winnow_copies_missing) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Repair has not restored every copy." }
      - alert: WinnowClientsAreRefused
        expr: sum(rate(winnow_client_errors_total{sqlstate=~"57P03|40003|53...|XX..."}[5m])) > 0.1
        for: 5m
        labels: { severity: ticket }
      - alert: WinnowKafkaConsumerIsFailing
        expr: sum by (subscription) (rate(winnow_kafka_failures_total[2m])) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "See sys.subscriptions." }
      - alert: WinnowKafkaMessagesAreRejected
        expr: sum by (subscription) (increase(winnow_kafka_rejected_total[10m])) > 0
        labels: { severity: ticket }
        annotations: { summary: "See the table {{ $labels.subscription }}_rejected." }
