# Example Prometheus rules, for a scrape job named `quorate`.
groups:
  - name: quorate
    rules:
      - alert: QuorateNodeDown
        expr: up{job="quorate"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or have it removed."

      - alert: QuorateFleetMajorityAtRisk
        expr: count(quorate_witness_sure == 1) / count(up{job="quorate"}) < 0.7
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Rotations stop once only half of the nodes are up and caught up.

      - alert: QuorateShardWithoutLeader
        expr: quorate_replicas_leaderless > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A shard on {{ $labels.instance }} has no leader. `quorate fleet status` says whom it waits for."

      - alert: QuorateNodeNotCatchingUp
        expr: quorate_replicas_unsure > 0 or quorate_witness_sure == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not count towards majorities yet."

      - alert: QuorateEpochsNotWitnessed
        expr: min_over_time(quorate_held_at_gate[2m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Answers on {{ $labels.instance }} wait for a majority of the fleet."

      - alert: QuorateDiskLow
        expr: quorate_disk_low == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is short of space, so its shards may refuse decisions. Add space, or set a retention."

      - alert: QuorateDiskDamaged
        expr: increase(quorate_repairs_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data. It repairs itself; check the disk."

      - alert: QuorateFrequentElections
        expr: delta(quorate_elections_won[10m]) / quorate_replicas > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Leaders keep changing on {{ $labels.instance }}. Look for a slow disk or network."

      - alert: QuorateSheddingLoad
        expr: rate(quorate_api_shed_total[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} answers {{ $labels.class }} requests with busy."

      - alert: QuorateCoreSaturated
        expr: rate(quorate_core_busy_seconds_total[5m]) > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The core thread of {{ $labels.instance }} is nearly full. Add nodes."

      - alert: QuorateStrangerCalling
        expr: rate(quorate_peer_refusals_total[10m]) > 0
        for: 30m
        labels: { severity: info }
        annotations:
          summary: "A node that is not in the roster keeps calling {{ $labels.instance }}."
