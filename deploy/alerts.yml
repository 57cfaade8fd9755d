# Prometheus rules for one fleet, scraped by a job named `quorate`. alerts.test.yml makes each fire.
groups:
  - name: quorate
    rules:
      # This also fires when the job has no targets. With no metrics, every rule below is silent.
      - alert: QuorateFleetDown
        expr: absent(up{job="quorate"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node answers.

      - alert: QuorateNodeDown
        expr: up{job="quorate"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or have it removed."

      # Against the roster and not the targets, since a node that nobody scrapes still counts there.
      - alert: QuorateFleetMajorityAtRisk
        expr: >
          (count(quorate_witness_sure == 1 unless on (instance) quorate_unready) or vector(0))
          <= 0.75 * max(quorate_roster_nodes unless on (instance) quorate_unready{reason="removed"})
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: A quarter of the roster or more is down or not ready. At half, rotations stop.

      # By the leaders, since nobody reports on a shard whose replicas are all down.
      - alert: QuorateShardWithoutLeader
        expr: sum(quorate_replicas_leading) < max(quorate_shards)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A shard has no leader. `quorate fleet status` says whom it waits for.

      - alert: QuorateShardAtRisk
        expr: sum(quorate_shards_at_risk) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: A shard would stop if it lost one more replica. Restart no node that is up.

      - alert: QuorateNodeAwaited
        expr: max by (node) (quorate_node_awaited{node!=""}) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Shards wait for node {{ $labels.node }}. Start it, or `quorate cluster revive` it."

      - alert: QuorateZoneFatal
        expr: max by (zone) (quorate_zone_fatal) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The fleet would stop with the zone {{ $labels.zone }}. Add nodes to the others."

      # A node forgets this when it restarts. A fleet with no backup in the last 30 days is taken to want none.
      - alert: QuorateBackupOld
        expr: time() - (max(max_over_time(quorate_backup_timestamp_seconds[30d])) > 0) > 2 * 86400
        labels: { severity: warning }
        annotations:
          summary: The last backup is over two days old.

      - alert: QuorateNodeNotReady
        expr: quorate_ready == 0 unless on (instance) quorate_unready{reason=~"removed|copying_history"}
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not carry its share. The metric quorate_unready says why."

      # A refill may take hours, so only one that stands still is news.
      - alert: QuorateRefillStalled
        expr: quorate_history_entries_to_copy > 0 and changes(quorate_history_entries_to_copy[15m]) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has stopped copying its shards' history. Start any node that is down."

      - alert: QuorateRemovedNodeRunning
        expr: quorate_unready{reason="removed"}
        for: 1h
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} was removed. Stop it once `quorate fleet status` is healthy."

      - alert: QuorateEpochsNotWitnessed
        expr: min_over_time(quorate_held_at_gate[2m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Answers on {{ $labels.instance }} wait for a majority of the fleet."

      # Only a shard's leader reports these, so they look back over a change of leader.
      - alert: QuorateRotationWaiting
        expr: max by (committee) (max_over_time(quorate_proposals_waiting[2m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.committee }} will rotate unless its members veto. See `quorate rotation alarms`."

      - alert: QuorateRecoveryOpen
        expr: max by (committee) (max_over_time(quorate_recoveries_open[2m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "A guardian has proposed to replace {{ $labels.committee }}. See `quorate rotation alarms`."

      - alert: QuorateKeyReported
        expr: max by (committee) (max_over_time(quorate_key_reported[2m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "A key is reported as stolen in {{ $labels.committee }}. Its members must revoke or pardon it."

      - alert: QuorateProposalContested
        expr: max by (committee) (max_over_time(quorate_proposals_contested[2m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A member of {{ $labels.committee }} has vetoed a proposal, and more vetoes are needed to stop it."

      - alert: QuorateDecisionWaiting
        expr: max(quorate_longest_open_seconds) > 3600
        labels: { severity: warning }
        annotations:
          summary: A decision has been open for over an hour. If that is usual for your approvers, raise this limit.

      - alert: QuorateClockBehind
        expr: quorate_clock_behind_seconds >= 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s behind its peers'. With more nodes down, its shards would expire nothing and open no lock. Set it right."

      - alert: QuorateDiskLow
        expr: quorate_disk_low == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is short of space, so its shards may refuse decisions. Add space, or shorten the retention."

      - alert: QuorateDiskDamaged
        expr: increase(quorate_repairs_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data. It repairs itself; check the disk."

      - alert: QuorateDamageNotRepaired
        expr: quorate_damaged_records > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no good copy of a damaged record. Wipe no disk, and start any node that is down."

      - alert: QuorateShelfUnconfigured
        expr: quorate_shelf_unconfigured > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The shelf_file of {{ $labels.instance }} lacks the fleet's key or one of its stores."

      - alert: QuorateShelfLags
        expr: quorate_shelf_lag_seconds > 3600
        labels: { severity: warning }
        annotations:
          summary: "A shard led by {{ $labels.instance }} moves nothing to the shelf, so the disks fill. See `quorate fleet shelf status`."

      - alert: QuorateShelfMended
        expr: increase(quorate_shelf_copies_mended[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found packs missing or altered in one store, and put them again. Its log names the store."

      - alert: QuorateShelfPackLost
        expr: increase(quorate_shelf_losses_found[1d]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finds a pack in no store. Bring back earlier versions of the stores' objects."

      - alert: QuorateHistoryLost
        expr: quorate_histories_lost > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finds no copy of a shard's older decisions. Keep every backup and audit export."

      - alert: QuorateFrequentElections
        expr: delta(quorate_elections_won[10m]) / quorate_replicas > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Leaders keep changing on {{ $labels.instance }}. Look for a slow disk or network."

      - alert: QuorateLimitNear
        expr: max by (limit) (quorate_limit_used_ratio) >= 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The limit {{ $labels.limit }} is nearly used up."

      - alert: QuorateSheddingLoad
        expr: rate(quorate_api_shed_total[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not admit some {{ $labels.class }} requests."

      - alert: QuorateCoreSaturated
        expr: rate(quorate_core_busy_seconds_total[5m]) > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The core thread of {{ $labels.instance }} is nearly full. Add nodes."

      - alert: QuorateReloadFailed
        expr: quorate_reload_failed == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps its old credentials, and would not start with the new ones. See its log."

      - alert: QuorateCertificateExpiring
        expr: quorate_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days. Replace it, and reload."

      - alert: QuorateRequestsUnanswered
        expr: >
          sum(rate(quorate_api_failures_total{code=~"timed_out|no_leader|waiting_for_.*|disk_full"}[5m]))
          > 0.01 * sum(rate(quorate_api_requests_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over 1% of requests get no verdict. The metric quorate_api_failures_total says why.

      - alert: QuorateMixedReleases
        expr: count(count by (version) (quorate_build_info)) > 1
        for: 1h
        labels: { severity: info }
        annotations:
          summary: Nodes run different releases. `quorate fleet nodes` lists them.

      - alert: QuorateStrangerCalling
        expr: rate(quorate_peer_refusals_total[10m]) > 0
        for: 30m
        labels: { severity: info }
        annotations:
          summary: "A node that is not in the roster keeps calling {{ $labels.instance }}."

  # Signers and executors serve these at the address of their `--listen`.
  - name: quorate-daemons
    rules:
      - alert: QuorateDaemonDown
        expr: up{job="quorate-daemons"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The daemon at {{ $labels.instance }} does not answer, so what needs it waits."

      - alert: QuorateSignerUnhealthy
        expr: quorate_signer_healthy == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The signer at {{ $labels.instance }} may not be voting. Its /healthz says why."

      - alert: QuorateSignerMissingDecisions
        expr: increase(quorate_signer_missed_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Decisions run out of time at the signer {{ $labels.instance }}. Its key or its program is too slow."

      - alert: QuorateExecutorUnhealthy
        expr: quorate_executor_healthy == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The executor at {{ $labels.instance }} may not be paying. Its /healthz says why."

      - alert: QuorateApprovalsHeld
        expr: quorate_executor_held > 0 or quorate_executor_frozen_committees > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The executor at {{ $labels.instance }} holds approvals, until a thaw or until an operator settles them."

      - alert: QuorateRelayUnhealthy
        expr: quorate_relay_healthy == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The relay at {{ $labels.instance }} or its gate may not be paying. Its /healthz says why."

      - alert: QuorateRelayAlarm
        expr: increase(quorate_relay_alarms_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A payment needs a person. Look for ALARM in the log of the relay at {{ $labels.instance }}."

      - alert: QuorateGateHolding
        expr: quorate_relay_oldest_held_seconds > 600
        labels: { severity: warning }
        annotations:
          summary: "The gate behind {{ $labels.instance }} holds a transfer that has its approvals. The relay's log says why."

      - alert: QuorateTransactionUnmined
        expr: quorate_relay_oldest_unmined_seconds > 600
        labels: { severity: warning }
        annotations:
          summary: "A transaction of {{ $labels.instance }} is not being mined, and holds up its vault's later ones."
