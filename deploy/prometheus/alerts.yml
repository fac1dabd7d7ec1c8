# The rules expect the job name and the `cell` label of prometheus.yml.
groups:
  - name: freshledger
    rules:
      - record: cell:freshledger_copying_shards:max
        expr: max by (cell) (freshledger_move_incoming_shards) > 0 and max by (cell) (freshledger_move_phase) == 1

      # The first operand is absent when no node of the cell can be scraped. A new cell has
      # no active replica until the handover.
      - record: cell:freshledger_active_replicas:min
        expr: |
          (
            min by (cell) (sum by (cell, shard) (freshledger_replica_active))
              or 0 * count by (cell) (up{job="freshledger", cell!=""})
          ) unless cell:freshledger_copying_shards:max

      - alert: FreshledgerCellUnavailable
        expr: cell:freshledger_active_replicas:min < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Cell {{ $labels.cell }} has no majority and refuses requests."

      - alert: FreshledgerShardFenced
        expr: sum by (cell, shard) (freshledger_replica_fenced) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes have fenced shard {{ $labels.shard }} after a proven rollback or fork."

      - alert: FreshledgerCellToleratesNoFailure
        expr: cell:freshledger_active_replicas:min == 3
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "One more failure stops cell {{ $labels.cell }}."

      - alert: FreshledgerMemberReplaced
        expr: max by (cell) (freshledger_epoch) > max by (cell) (freshledger_epoch offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} has replaced a member; `cluster status` says which and why."

      - alert: FreshledgerCellCannotHeal
        expr: max by (cell) (freshledger_suspected_members) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} lacks a spare, a token or active members for a replacement."

      - alert: FreshledgerReplacementsHeld
        expr: max by (cell) (freshledger_replacements_held) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} replaces no member until `cluster add-cell` completes or is canceled."

      - alert: FreshledgerCellToleratesNoZoneLoss
        expr: max by (cell) (freshledger_tolerates_zone_loss) == 0 unless cell:freshledger_copying_shards:max
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one zone would stop cell {{ $labels.cell }}."

      # A voter of release 0.3.0 has no further identity either.
      - alert: FreshledgerIdentitiesLow
        expr: freshledger_unused_identities < 2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} unused identities; run `cluster renew-certificates`."

      - alert: FreshledgerGatewayCellSilent
        expr: freshledger_gateway_silent_cells > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from {{ $value }} cells for its clients' calls."

      - alert: FreshledgerGatewayRefusing
        expr: rate(freshledger_gateway_refused_items_total[5m]) > 0.01 * rate(freshledger_gateway_items_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of the items in its clients' calls."

      - alert: FreshledgerGatewayInvalidResponses
        expr: increase(freshledger_gateway_invalid_responses_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has received an invalid proof from a node."

      - alert: FreshledgerShardsWithoutLeader
        expr: |
          count by (cell) (sum by (cell, shard) (freshledger_replica_leader) == 0)
            unless cell:freshledger_copying_shards:max
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Cell {{ $labels.cell }} has shards that accept no write."

      - alert: FreshledgerNodeDown
        expr: up{job="freshledger"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: FreshledgerNodeNotActive
        expr: min by (instance) (freshledger_replica_active unless on (cell) cell:freshledger_copying_shards:max) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas that do not recover."

      - alert: FreshledgerLearnerNotServing
        expr: min by (cell) (freshledger_learners_listed - freshledger_learners_serving) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} has learners that serve no client."

      - alert: FreshledgerMoveStuckCopying
        expr: max(freshledger_move_phase) == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "A new cell has not taken over its shards. Repeat or cancel `cluster add-cell`."

      - alert: FreshledgerMoveStuckInHandover
        expr: max(freshledger_move_phase) == 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A handover of shards is unfinished. Repeat `cluster add-cell`."

      - alert: FreshledgerNodeWaitingForPeers
        expr: count by (instance) (freshledger_waiting_for_peer)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot recover until more peers answer."

      - alert: FreshledgerReplicaLagging
        # A scrape of a peer can be newer by one interval, so the comparison is with an older one.
        expr: |
          count by (instance) (
            freshledger_replica_size < on (cell, shard) group_left
              max by (cell, shard) (freshledger_replica_size offset 1m)
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is more than a minute behind its peers."

      - alert: FreshledgerSlowFsync
        expr: |
          histogram_quantile(0.99,
            sum by (instance, le) (rate(freshledger_wal_fsync_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 WAL fsync on {{ $labels.instance }} exceeds 100 ms."

      - alert: FreshledgerRepeatedElections
        expr: sum by (cell) (increase(freshledger_elections_total[5m])) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} keeps electing leaders."

      - alert: FreshledgerRefusingRequests
        expr: |
          sum by (instance, reason)
            (rate(freshledger_refusals_total{reason=~"overloaded|no_quorum|storage"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests: {{ $labels.reason }}."

      - alert: FreshledgerArchiveFailing
        expr: sum by (instance) (increase(freshledger_archive_errors_total[10m])) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write, read or identify its archive, so its disk may fill."

      # A divergence does not heal, so the alert lasts until the process restarts.
      - alert: FreshledgerReplicasDiverged
        expr: freshledger_diverging_heads_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} and a peer hold different heads of one size."

      - alert: FreshledgerFilesDamaged
        expr: sum by (instance) (freshledger_damaged_files) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged files that it cannot repair, and may not survive a restart."

      - alert: FreshledgerRuntimeMarkMissing
        expr: freshledger_runtime_mark_missing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its runtime directory, so its restart needs three peers."

      - alert: FreshledgerDiskLosingData
        expr: |
          sum by (instance) (
            increase(freshledger_repaired_files_total[1h]) + increase(freshledger_repaired_pages_total[1h])
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged data, so its disk may be failing."

      - alert: FreshledgerNodeSlow
        expr: avg_over_time(freshledger_slow[5m]) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is far slower than its peers, and the cause is {{ $labels.cause }}."

      - alert: FreshledgerDiskHung
        expr: freshledger_disk_wait_seconds >= 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not answer, so its cell tolerates one failure fewer."

      - alert: FreshledgerClockSkewed
        expr: freshledger_clock_skewed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its peers' by more than 250 ms."

      - alert: FreshledgerExpiriesSuspended
        expr: freshledger_accepts_expiries == 0 and freshledger_clock_skewed == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot bound its cell's time, so grants to busy objects can time out."

      - alert: FreshledgerSegmentsMissing
        expr: |
          sum by (instance) (freshledger_missing_segments) > 0
            and on (instance) increase(freshledger_fetched_segments_total[10m]) == 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks log segments and fetches none."

      - alert: FreshledgerDiskFilling
        expr: |
          max by (instance) (
            freshledger_disk_free_bytes / freshledger_disk_size_bytes < 0.4
              and predict_linear(freshledger_disk_free_bytes[6h], 3 * 86400) < 0
          )
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 3 days."

      - alert: FreshledgerDiskAlmostFull
        expr: min by (instance) (freshledger_disk_free_bytes / freshledger_disk_size_bytes) < 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has less than 5% of its disk free, and stops when it is full."

      - alert: FreshledgerCertificateExpiring
        expr: min by (instance) (freshledger_tls_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within 30 days."

      # All certificates of a cluster usually expire together.
      - alert: FreshledgerCertificateAlmostExpired
        expr: min by (instance) (freshledger_tls_expiry_timestamp_seconds) - time() < 3 * 86400
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within 3 days."
