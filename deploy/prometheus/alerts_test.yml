# promtool test rules alerts_test.yml
rule_files: [alerts.yml]

tests:
  - name: a cell loses one replica after another
    interval: 1m
    input_series:
      - {series: 'freshledger_replica_active{cell="0",instance="a",shard="0"}', values: 1x9 0x20}
      - {series: 'freshledger_replica_active{cell="0",instance="b",shard="0"}', values: 1x11 0x20}
      - {series: 'freshledger_replica_active{cell="0",instance="c",shard="0"}', values: 1x19 0x20}
      - {series: 'freshledger_replica_active{cell="0",instance="d",shard="0"}', values: 1x30}
      - {series: 'freshledger_replica_active{cell="0",instance="e",shard="0"}', values: 1x30}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - expr: *firing
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="FreshledgerCellToleratesNoFailure"}', value: 1}
      - expr: *firing
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="FreshledgerCellUnavailable"}', value: 1}
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="FreshledgerCellUnavailable"}', value: 1}
          - {labels: '{alertname="FreshledgerNodeNotActive"}', value: 1}

  - name: a cell uses its only spare after the loss of a zone, and is then held
    interval: 1m
    input_series:
      - {series: 'freshledger_epoch{cell="0",instance="a"}', values: 1x19 2x40}
      - {series: 'freshledger_suspected_members{cell="0",instance="a"}', values: 0x19 1x40}
      - {series: 'freshledger_tolerates_zone_loss{cell="0",instance="a"}', values: 1x19 0x40}
      - {series: 'freshledger_replacements_held{cell="0",instance="a"}', values: 0x29 1x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 19m
        exp_samples: []
      - expr: *firing
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="FreshledgerMemberReplaced"}', value: 1}
          - {labels: '{alertname="FreshledgerCellCannotHeal"}', value: 1}
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="FreshledgerCellCannotHeal"}', value: 1}
          - {labels: '{alertname="FreshledgerCellToleratesNoZoneLoss"}', value: 1}
          - {labels: '{alertname="FreshledgerReplacementsHeld"}', value: 1}

  - name: a gateway, which has no cell, loses a cell and refuses items
    interval: 1m
    input_series:
      - {series: 'up{job="freshledger",instance="g"}', values: 1x40}
      - {series: 'freshledger_gateway_silent_cells{instance="g"}', values: 0x9 1x30}
      - {series: 'freshledger_gateway_items_total{instance="g"}', values: 0+1000x40}
      - {series: 'freshledger_gateway_refused_items_total{instance="g"}', values: 0+1x9 100+100x30}
      - {series: 'freshledger_gateway_invalid_responses_total{instance="g"}', values: 0x19 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="FreshledgerGatewayCellSilent"}', value: 1}
          - {labels: '{alertname="FreshledgerGatewayRefusing"}', value: 1}
          - {labels: '{alertname="FreshledgerGatewayInvalidResponses"}', value: 1}

  - name: a host uses up its identities
    interval: 1m
    input_series:
      - {series: 'freshledger_unused_identities{cell="0",instance="a"}', values: 2x99 1x99}
    promql_expr_test:
      - expr: *firing
        eval_time: 90m
        exp_samples: []
      - expr: *firing
        eval_time: 180m
        exp_samples:
          - {labels: '{alertname="FreshledgerIdentitiesLow"}', value: 1}

  - name: a shard is fenced
    interval: 1m
    input_series:
      - {series: 'freshledger_replica_fenced{cell="0",instance="a",shard="0"}', values: 0 0 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="FreshledgerShardFenced"}', value: 1}

  - name: no node can be scraped
    interval: 1m
    input_series:
      - {series: 'up{cell="0",instance="a",job="freshledger"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 0m
        exp_samples: []
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="FreshledgerCellUnavailable"}', value: 1}
          - {labels: '{alertname="FreshledgerNodeDown"}', value: 1}

  - name: node a is unhealthy and node b is not
    interval: 1m
    input_series:
      - {series: 'freshledger_replica_leader{cell="0",instance="a",shard="0"}', values: 1x4 0x30}
      - {series: 'freshledger_replica_leader{cell="0",instance="b",shard="0"}', values: 0x35}
      - {series: 'freshledger_waiting_for_peer{cell="0",instance="a",peer="4"}', values: _x5 1x30}
      - {series: 'freshledger_replica_size{cell="0",instance="a",shard="0"}', values: 0+10x35}
      - {series: 'freshledger_replica_size{cell="0",instance="b",shard="0"}', values: 0+100x35}
      - {series: 'freshledger_wal_fsync_seconds_bucket{cell="0",instance="a",le="0.05"}', values: 0+50x35}
      - {series: 'freshledger_wal_fsync_seconds_bucket{cell="0",instance="a",le="1"}', values: 0+100x35}
      - {series: 'freshledger_wal_fsync_seconds_bucket{cell="0",instance="a",le="+Inf"}', values: 0+100x35}
      - {series: 'freshledger_wal_fsync_seconds_bucket{cell="0",instance="b",le="0.05"}', values: 0+100x35}
      - {series: 'freshledger_wal_fsync_seconds_bucket{cell="0",instance="b",le="+Inf"}', values: 0+100x35}
      - {series: 'freshledger_elections_total{cell="0",instance="a"}', values: 0+1x35}
      - {series: 'freshledger_refusals_total{cell="0",instance="a",reason="overloaded"}', values: 0+600x35}
      - {series: 'freshledger_refusals_total{cell="0",instance="b",reason="invalid"}', values: 0+600x35}
      - {series: 'freshledger_archive_errors_total{cell="0",instance="a"}', values: 0+1x35}
      - {series: 'freshledger_archive_errors_total{cell="0",instance="b"}', values: 3x35}
      - {series: 'freshledger_missing_segments{cell="0",instance="a"}', values: 5x35}
      - {series: 'freshledger_missing_segments{cell="0",instance="b"}', values: 50-1x35}
      - {series: 'freshledger_fetched_segments_total{cell="0",instance="a"}', values: 0x35}
      - {series: 'freshledger_fetched_segments_total{cell="0",instance="b"}', values: 0+1x35}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="FreshledgerArchiveFailing"}', value: 1}
          - {labels: '{alertname="FreshledgerNodeWaitingForPeers"}', value: 1}
          - {labels: '{alertname="FreshledgerRefusingRequests"}', value: 1}
          - {labels: '{alertname="FreshledgerRepeatedElections"}', value: 1}
          - {labels: '{alertname="FreshledgerReplicaLagging"}', value: 1}
          - {labels: '{alertname="FreshledgerSegmentsMissing"}', value: 1}
          - {labels: '{alertname="FreshledgerShardsWithoutLeader"}', value: 1}
          - {labels: '{alertname="FreshledgerSlowFsync"}', value: 1}

  - name: the disk of node a fills and that of node b does not
    interval: 1m
    input_series:
      - {series: 'freshledger_disk_free_bytes{instance="a"}', values: 500-1x480}
      - {series: 'freshledger_disk_size_bytes{instance="a"}', values: 1000x480}
      - {series: 'freshledger_disk_free_bytes{instance="b"}', values: 100x480}
      - {series: 'freshledger_disk_size_bytes{instance="b"}', values: 1000x480}
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples: []
      - expr: *firing
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="FreshledgerDiskFilling"}', value: 1}
      - expr: *firing
        eval_time: 8h
        exp_samples:
          - {labels: '{alertname="FreshledgerDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="FreshledgerDiskFilling"}', value: 1}

  - name: a certificate has 31, 29 and 2 days left, and is then renewed
    interval: 1m
    input_series:
      - series: 'freshledger_tls_expiry_timestamp_seconds{instance="a"}'
        values: 2678400x9 2505600x9 172800x9 157680000x9
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="FreshledgerCertificateExpiring"}', value: 1}
      - expr: *firing
        eval_time: 29m
        exp_samples:
          - {labels: '{alertname="FreshledgerCertificateAlmostExpired"}', value: 1}
          - {labels: '{alertname="FreshledgerCertificateExpiring"}', value: 1}
      - expr: *firing
        eval_time: 31m
        exp_samples: []

  - name: node a repairs a file, and later finds one that it cannot repair
    interval: 1m
    input_series:
      - {series: 'freshledger_repaired_files_total{instance="a"}', values: 0x4 1x20}
      - {series: 'freshledger_repaired_pages_total{instance="a"}', values: 0x25}
      - {series: 'freshledger_damaged_files{instance="a"}', values: 0x9 1x15}
      - {series: 'freshledger_repaired_files_total{instance="b"}', values: 2x25}
      - {series: 'freshledger_repaired_pages_total{instance="b"}', values: 0x25}
      - {series: 'freshledger_damaged_files{instance="b"}', values: 0x25}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FreshledgerDiskLosingData"}', value: 1}
          - {labels: '{alertname="FreshledgerFilesDamaged"}', value: 1}

  - name: node a is slow for a minute, node b for longer, and later the disk of b hangs
    interval: 1m
    input_series:
      - {series: 'freshledger_slow{instance="a",cause="cpu"}', values: 0x4 1 0x25}
      - {series: 'freshledger_slow{instance="b",cause="disk_sync"}', values: 0x9 1x20}
      - {series: 'freshledger_disk_wait_seconds{instance="b"}', values: 0x9 0.1x9 30+60x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples: []
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="FreshledgerNodeSlow"}', value: 1}
      - expr: *firing
        eval_time: 23m
        exp_samples:
          - {labels: '{alertname="FreshledgerDiskHung"}', value: 1}
          - {labels: '{alertname="FreshledgerNodeSlow"}', value: 1}

  - name: a node loses its runtime directory
    interval: 1m
    input_series:
      - {series: 'freshledger_runtime_mark_missing{instance="a"}', values: 0x2 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="FreshledgerRuntimeMarkMissing"}', value: 1}

  - name: a single diverging head keeps alerting
    interval: 1m
    input_series:
      - {series: 'freshledger_diverging_heads_total{instance="a"}', values: 0x2 1x90}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="FreshledgerReplicasDiverged"}', value: 1}

  - name: the clock of node a is skewed, and later node b cannot bound the cell's time
    interval: 1m
    input_series:
      - {series: 'freshledger_clock_skewed{instance="a"}', values: 0x2 1x9 0x20}
      - {series: 'freshledger_accepts_expiries{instance="a"}', values: 1x2 0x9 1x20}
      - {series: 'freshledger_clock_skewed{instance="b"}', values: 0x30}
      - {series: 'freshledger_accepts_expiries{instance="b"}', values: 1x14 0x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="FreshledgerClockSkewed"}', value: 1}
      - expr: *firing
        eval_time: 19m
        exp_samples: []
      - expr: *firing
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="FreshledgerExpiriesSuspended"}', value: 1}

  - name: a new cell copies for too long, and is then not activated
    interval: 1m
    input_series:
      - {series: 'freshledger_move_phase{cell="1",instance="f"}', values: 1x129 2x12 0x5}
      - {series: 'freshledger_move_incoming_shards{cell="1",instance="f"}', values: 32x142 0x5}
      - {series: 'freshledger_replica_active{cell="1",instance="f",shard="63"}', values: 0x142 stale}
      - {series: 'freshledger_replica_leader{cell="1",instance="f",shard="63"}', values: 0x142 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 119m
        exp_samples: []
      - expr: *firing
        eval_time: 121m
        exp_samples:
          - {labels: '{alertname="FreshledgerMoveStuckCopying"}', value: 1}
      - expr: *firing
        eval_time: 139m
        exp_samples:
          - {labels: '{alertname="FreshledgerCellUnavailable"}', value: 1}
          - {labels: '{alertname="FreshledgerShardsWithoutLeader"}', value: 1}
      - expr: *firing
        eval_time: 141m
        exp_samples:
          - {labels: '{alertname="FreshledgerCellUnavailable"}', value: 1}
          - {labels: '{alertname="FreshledgerShardsWithoutLeader"}', value: 1}
          - {labels: '{alertname="FreshledgerMoveStuckInHandover"}', value: 1}
      - expr: *firing
        eval_time: 144m
        exp_samples: []

  - name: a learner stops serving, in the view of one voter and then of both
    interval: 1m
    input_series:
      - {series: 'freshledger_learners_listed{cell="0",instance="a"}', values: 2x40}
      - {series: 'freshledger_learners_listed{cell="0",instance="b"}', values: 2x40}
      - {series: 'freshledger_learners_serving{cell="0",instance="a"}', values: 1x40}
      - {series: 'freshledger_learners_serving{cell="0",instance="b"}', values: 2x19 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 34m
        exp_samples: []
      - expr: *firing
        eval_time: 36m
        exp_samples:
          - {labels: '{alertname="FreshledgerLearnerNotServing"}', value: 1}
