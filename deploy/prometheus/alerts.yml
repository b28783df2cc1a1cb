# Alerts for validators and observers. alerts_test.yml shows when each fires and when it stays quiet.
groups:
  - name: tuvalo
    rules:
      - alert: TuvaloNodeDown
        expr: up{job=~"tuvalo-(validator|observer)"} == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The node does not answer. Read its log.

      # In a crash loop, each failed scrape resets the `for` of the other rules, and each successful one that of TuvaloNodeDown.
      - alert: TuvaloNodeRestarting
        expr: changes(tuvalo_start_time_seconds[10m]) >= 3
        labels: { severity: critical }
        annotations:
          summary: The node has restarted three times or more in 10 minutes. Read its log and the kernel's.

      - alert: TuvaloNoFinality
        expr: tuvalo_finalized_age_seconds{job="tuvalo-validator"} > 5
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: No recent final block. Run tuvalo status to tell a halt from a fault of this validator.

      - alert: TuvaloNotVoting
        expr: tuvalo_is_voting == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The validator is not voting, and is jailed if that lasts.

      - alert: TuvaloClockOffset
        expr: abs(tuvalo_clock_offset_seconds) > 1 or abs(tuvalo_block_time_offset_seconds) > 1
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: This host's clock is over 1 s from the other validators' clocks or from block time.

      - alert: TuvaloResultMismatch
        expr: increase(tuvalo_result_mismatches_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: The validator computed another result than the chain. Check its version and memory.

      - alert: TuvaloQuorumAtRisk
        expr: tuvalo_reachable_stake_ratio <= 0.75
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: A quarter or more of the stake is unreachable. The chain halts at a third.

      - alert: TuvaloPeerDisconnected
        expr: tuvalo_connected_peers + 1 < tuvalo_validators
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A validator is not connected. tuvalo status names it.

      - alert: TuvaloOracleFeedIncomplete
        expr: tuvalo_oracle_fed_markets == 0 or tuvalo_oracle_fed_markets < max_over_time(tuvalo_oracle_fed_markets[1d])
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The price feed is down or has lost markets. Read the oracle feeder's log.

      - alert: TuvaloOracleSourceFailed
        expr: tuvalo_oracle_failed_sources > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A price source is down, rate limited, frozen or wrong. The oracle feeder's log names it.

      - alert: TuvaloOracleMarketDegraded
        expr: tuvalo_oracle_degraded_markets > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A market has no agreed price, or no spare source. The oracle feeder's log names it.

      - alert: TuvaloRoundsTimingOut
        expr: rate(tuvalo_timed_out_rounds_total[1m]) > 0.05 * rate(tuvalo_rounds_total[1m])
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Over 5% of rounds run to their deadline. Check the network and the disks.

      - alert: TuvaloInvalidMessages
        expr: increase(tuvalo_invalid_messages_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A peer sent invalid consensus messages. The log has the cause.

      - alert: TuvaloOverloaded
        expr: max_over_time(tuvalo_flow_pressure[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Orders are rationed. The reason label names the stage that is the limit.

      - alert: TuvaloExecutionBehind
        expr: tuvalo_execution_backlog_blocks > 8
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Execution trails finality. Orders are refused from 19 blocks on.

      - alert: TuvaloSlowDisk
        expr: histogram_quantile(0.99, rate(tuvalo_stage_seconds_bucket{stage=~"log_sync|safety_sync"}[2m])) > 0.02
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Over 1% of disk syncs take more than 20 ms, which delays votes.

      - alert: TuvaloVerifierLost
        expr: tuvalo_connected_verifiers < max_over_time(tuvalo_connected_verifiers[1d])
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A verifier process has disconnected.

      - alert: TuvaloObserverBehind
        expr: tuvalo_finalized_age_seconds{job="tuvalo-observer"} > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The observer has no recent block. Check its upstreams.

      - alert: TuvaloDiskFilling
        expr: tuvalo_disk_full_seconds < 14 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The disk will be full within 14 days. On a validator, name archives or lower history_retention_blocks.

      - alert: TuvaloDiskAlmostFull
        expr: tuvalo_disk_full_seconds < 86400
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The disk will be full within a day, and the node will then stop.

      - alert: TuvaloArchiveBehind
        expr: tuvalo_finalized_height - tuvalo_archived_height > 72000 and tuvalo_archives > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An archive lacks the last hour of history, which cannot be pruned until it has it.

      - alert: TuvaloArchiveFailing
        expr: increase(tuvalo_archive_errors_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An archive cannot be written or returns invalid segments. The log has the cause.
