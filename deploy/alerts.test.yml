# `promtool test rules deploy/alerts.test.yml`. Each case lists every alert that fires.
rule_files: [alerts.yml]

tests:
  - name: a healthy fleet is silent
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x90 }
      - { series: 'quorate_ready{instance="a"}', values: 1x90 }
      - { series: 'quorate_witness_sure{instance="a"}', values: 1x90 }
      - { series: 'quorate_roster_nodes{instance="a"}', values: 1x90 }
      - { series: 'quorate_shards{instance="a"}', values: 20x90 }
      - { series: 'quorate_replicas{instance="a"}', values: 20x90 }
      - { series: 'quorate_replicas_leading{instance="a"}', values: 20x90 }
      - { series: 'quorate_shards_at_risk{instance="a"}', values: 0x90 }
      - { series: 'quorate_elections_won{instance="a"}', values: 20x90 }
      - { series: 'quorate_held_at_gate{instance="a"}', values: 0x88 3 3 }
      - { series: 'quorate_core_busy_seconds_total{instance="a"}', values: 0+30x90 }
      - { series: 'quorate_certificate_expiry_timestamp_seconds{instance="a"}', values: 2000000x90 }
      - { series: 'quorate_build_info{instance="a",version="1"}', values: 1x90 }
      - { series: 'quorate_api_requests_total{instance="a"}', values: 0+1000x90 }
      - { series: 'quorate_api_failures_total{instance="a",code="decision_ended"}', values: 0+100x90 }
    promql_expr_test:
      - expr: &firing group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []

  - name: every node is down
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 0x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorateFleetDown"}', value: 1 }
          - { labels: '{alertname="QuorateNodeDown"}', value: 1 }

  - name: the job has no targets
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorateFleetDown"}', value: 1 }

  - name: the only node is up and not ready
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x20 }
      - { series: 'quorate_ready{instance="a"}', values: 0x20 }
      - { series: 'quorate_unready{instance="a",reason="witness_unsure"}', values: 1x20 }
      - { series: 'quorate_witness_sure{instance="a"}', values: 0x20 }
      - { series: 'quorate_roster_nodes{instance="a"}', values: 1x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="QuorateFleetMajorityAtRisk"}', value: 1 }
          - { labels: '{alertname="QuorateNodeNotReady"}', value: 1 }

  - name: a removed node does not stand in for one of the roster that nobody scrapes
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x90 }
      - { series: 'quorate_witness_sure{instance="a"}', values: 1x90 }
      - { series: 'quorate_roster_nodes{instance="a"}', values: 2x90 }
      - { series: 'quorate_ready{instance="old"}', values: 0x90 }
      - { series: 'quorate_witness_sure{instance="old"}', values: 1x90 }
      - { series: 'quorate_unready{instance="old",reason="removed"}', values: 1x90 }
    promql_expr_test:
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="QuorateFleetMajorityAtRisk"}', value: 1 }
          - { labels: '{alertname="QuorateRemovedNodeRunning"}', value: 1 }

  - name: one shard has no replica left to report, and another a bare majority
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x10 }
      - { series: 'quorate_shards{instance="a"}', values: 20x10 }
      - { series: 'quorate_replicas_leading{instance="a"}', values: 19x10 }
      - { series: 'quorate_shards_at_risk{instance="a"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorateShardWithoutLeader"}', value: 1 }
          - { labels: '{alertname="QuorateShardAtRisk"}', value: 1 }

  - name: shards wait for a node, in a fleet with a fatal zone
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x20 }
      - { series: 'quorate_node_awaited{instance="a",node="7"}', values: 1x20 }
      - { series: 'quorate_zone_fatal{instance="a",zone="east"}', values: 1x20 }
      - { series: 'quorate_backup_timestamp_seconds{instance="a"}', values: 0x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="QuorateNodeAwaited"}', value: 1 }
          - { labels: '{alertname="QuorateZoneFatal"}', value: 1 }

  - name: backups have stopped, and the node that knew has restarted
    interval: 5m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x600 }
      - { series: 'quorate_backup_timestamp_seconds{instance="a"}', values: 1x10 0x590 }
    promql_expr_test:
      - { expr: *firing, eval_time: 47h, exp_samples: [] }
      - expr: *firing
        eval_time: 49h
        exp_samples:
          - { labels: '{alertname="QuorateBackupOld"}', value: 1 }

  - name: a disk is failing
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x40 }
      - { series: 'quorate_clock_behind_seconds{instance="a"}', values: 60x40 }
      - { series: 'quorate_disk_low{instance="a"}', values: 1x40 }
      - { series: 'quorate_damaged_records{instance="a"}', values: 0x5 2x34 }
      - { series: 'quorate_repairs_total{instance="a"}', values: 0x5 1x34 }
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="QuorateClockBehind"}', value: 1 }
          - { labels: '{alertname="QuorateDiskLow"}', value: 1 }
          - { labels: '{alertname="QuorateDiskDamaged"}', value: 1 }
          - { labels: '{alertname="QuorateDamageNotRepaired"}', value: 1 }

  - name: a node is overloaded
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x40 }
      - { series: 'quorate_held_at_gate{instance="a"}', values: 7x40 }
      - { series: 'quorate_replicas{instance="a"}', values: 4x40 }
      - { series: 'quorate_elections_won{instance="a"}', values: 0+1x40 }
      - { series: 'quorate_api_shed_total{instance="a",class="new_work"}', values: 0+9x40 }
      - { series: 'quorate_core_busy_seconds_total{instance="a"}', values: 0+57x40 }
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="QuorateEpochsNotWitnessed"}', value: 1 }
          - { labels: '{alertname="QuorateFrequentElections"}', value: 1 }
          - { labels: '{alertname="QuorateSheddingLoad"}', value: 1 }
          - { labels: '{alertname="QuorateCoreSaturated"}', value: 1 }

  - name: a reload failed
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x10 }
      - { series: 'quorate_reload_failed{instance="a"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorateReloadFailed"}', value: 1 }

  - name: a stranger keeps calling
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x40 }
      - { series: 'quorate_peer_refusals_total{instance="a"}', values: 0+60x40 }
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="QuorateStrangerCalling"}', value: 1 }

  - name: a certificate nears its end, requests time out, and an upgrade is left half done
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x70 }
      - { series: 'quorate_certificate_expiry_timestamp_seconds{instance="a"}', values: 864000x70 }
      - { series: 'quorate_api_requests_total{instance="a"}', values: 0+1000x70 }
      - { series: 'quorate_api_failures_total{instance="a",code="timed_out"}', values: 0+20x70 }
      - { series: 'quorate_build_info{instance="a",version="1"}', values: 1x70 }
      - { series: 'quorate_build_info{instance="b",version="2"}', values: 1x70 }
    promql_expr_test:
      - expr: *firing
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="QuorateCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="QuorateRequestsUnanswered"}', value: 1 }
          - { labels: '{alertname="QuorateMixedReleases"}', value: 1 }

  - name: no replica has a shard's history
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x10 }
      - { series: 'quorate_histories_lost{instance="a"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorateHistoryLost"}', value: 1 }

  - name: a long refill is silent until it stands still
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x70 }
      - { series: 'quorate_ready{instance="a"}', values: 0x70 }
      - { series: 'quorate_unready{instance="a",reason="copying_history"}', values: 1x70 }
      - { series: 'quorate_history_entries_to_copy{instance="a"}', values: 900-10x40 500x30 }
    promql_expr_test:
      - { expr: *firing, eval_time: 40m, exp_samples: [] }
      - expr: *firing
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="QuorateRefillStalled"}', value: 1 }

  - name: a limit is nearly used up
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x10 }
      - { series: 'quorate_limit_used_ratio{instance="a",limit="open_per_member of bob"}', values: 0.9x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="QuorateLimitNear"}', value: 1 }

  - name: a key is reported, and then revoked
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x10 }
      - { series: 'quorate_key_reported{instance="a",committee="vault"}', values: 1x4 stale }
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="QuorateKeyReported"}', value: 1 }
      - { expr: *firing, eval_time: 10m, exp_samples: [] }

  - name: a recovery waits, is vetoed once, outlasts a change of leader, and ends
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x20 }
      - { series: 'quorate_recoveries_open{instance="a",committee="vault"}', values: 1x4 stale }
      - { series: 'quorate_proposals_waiting{instance="a",committee="vault"}', values: 1x4 stale }
      - { series: 'quorate_proposals_contested{instance="a",committee="vault"}', values: _ _ _ 1 1 stale }
      - { series: 'quorate_proposals_waiting{instance="b",committee="vault"}', values: _x6 1x4 stale }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="QuorateRecoveryOpen"}', value: 1 }
          - { labels: '{alertname="QuorateRotationWaiting"}', value: 1 }
          - { labels: '{alertname="QuorateProposalContested"}', value: 1 }
      - { expr: *firing, eval_time: 20m, exp_samples: [] }

  - name: a decision waits for its approvers, and then ends
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x80 }
      - { series: 'quorate_longest_open_seconds{instance="a"}', values: 0+60x70 0x9 }
    promql_expr_test:
      - { expr: *firing, eval_time: 59m, exp_samples: [] }
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="QuorateDecisionWaiting"}', value: 1 }
      - { expr: *firing, eval_time: 75m, exp_samples: [] }

  - name: the shelf is well, and then fails in each way
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x40 }
      - { series: 'quorate_shelf_unconfigured{instance="a"}', values: 0x10 1x29 }
      - { series: 'quorate_shelf_lag_seconds{instance="a"}', values: 30x10 4000x29 }
      - { series: 'quorate_shelf_copies_mended{instance="a"}', values: 0x10 2x29 }
      - { series: 'quorate_shelf_losses_found{instance="a"}', values: 0x10 1x29 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="QuorateShelfUnconfigured"}', value: 1 }
          - { labels: '{alertname="QuorateShelfLags"}', value: 1 }
          - { labels: '{alertname="QuorateShelfMended"}', value: 1 }
          - { labels: '{alertname="QuorateShelfPackLost"}', value: 1 }

  - name: signers and executors are well, and then each fails in its own way
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x30 }
      - { series: 'up{job="quorate-daemons",instance="gone"}', values: 1x10 0x19 }
      - { series: 'quorate_signer_healthy{instance="s"}', values: 1x10 0x19 }
      - { series: 'quorate_signer_missed_total{instance="s"}', values: 3x10 4+1x19 }
      - { series: 'quorate_executor_healthy{instance="e"}', values: 1x10 0x19 }
      - { series: 'quorate_executor_held{instance="e"}', values: 0x30 }
      - { series: 'quorate_executor_frozen_committees{instance="e"}', values: 0x10 1x19 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="QuorateDaemonDown"}', value: 1 }
          - { labels: '{alertname="QuorateSignerUnhealthy"}', value: 1 }
          - { labels: '{alertname="QuorateSignerMissingDecisions"}', value: 1 }
          - { labels: '{alertname="QuorateExecutorUnhealthy"}', value: 1 }
          - { labels: '{alertname="QuorateApprovalsHeld"}', value: 1 }

  - name: a relay is well, and then its payments go wrong in every way
    interval: 1m
    input_series:
      - { series: 'up{job="quorate",instance="a"}', values: 1x30 }
      - { series: 'quorate_relay_healthy{instance="r"}', values: 1x10 0x19 }
      - { series: 'quorate_relay_alarms_total{instance="r"}', values: 0x19 1x10 }
      - { series: 'quorate_relay_oldest_held_seconds{instance="r"}', values: 0x10 0+60x19 }
      - { series: 'quorate_relay_oldest_unmined_seconds{instance="r"}', values: 30x10 30+60x19 }
    promql_expr_test:
      - { expr: *firing, eval_time: 10m, exp_samples: [] }
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="QuorateRelayUnhealthy"}', value: 1 }
          - { labels: '{alertname="QuorateRelayAlarm"}', value: 1 }
          - { labels: '{alertname="QuorateGateHolding"}', value: 1 }
          - { labels: '{alertname="QuorateTransactionUnmined"}', value: 1 }
