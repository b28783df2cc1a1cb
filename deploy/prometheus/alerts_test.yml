# promtool test rules alerts_test.yml
# Each test has a healthy and a failing instance, and expects the alert for the failing one alone.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - interval: 5s
    input_series:
      - series: up{job="tuvalo-validator",instance="healthy"}
        values: 1x120
      - series: up{job="tuvalo-validator",instance="failing"}
        values: 1x60 0x60
    alert_rule_test:
      - alertname: TuvaloNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: critical }
            exp_annotations:
              summary: The node does not answer. Read its log.

  - interval: 5s
    input_series:
      - series: tuvalo_start_time_seconds{job="tuvalo-validator",instance="healthy"}
        values: 1 stale _ 14 14 stale 28x6
      - series: tuvalo_start_time_seconds{job="tuvalo-validator",instance="failing"}
        values: 1 stale 9 stale 17 stale 29 stale 37 stale 49 stale
    alert_rule_test:
      - alertname: TuvaloNodeRestarting
        eval_time: 55s
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: critical }
            exp_annotations:
              summary: The node has restarted three times or more in 10 minutes. Read its log and the kernel's.

  - interval: 5s
    input_series:
      - series: tuvalo_finalized_age_seconds{job="tuvalo-validator",instance="healthy"}
        values: 0.05x120
      - series: tuvalo_finalized_age_seconds{job="tuvalo-validator",instance="failing"}
        values: 0.05x60 5+5x60
    alert_rule_test:
      - alertname: TuvaloNoFinality
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: critical }
            exp_annotations:
              summary: No recent final block. Run tuvalo status to tell a halt from a fault of this validator.

  - interval: 5s
    input_series:
      - series: tuvalo_is_voting{job="tuvalo-validator",instance="healthy"}
        values: 1x100 0x5 1x15
      - series: tuvalo_is_voting{job="tuvalo-validator",instance="failing"}
        values: 1x60 0x60
    alert_rule_test:
      - alertname: TuvaloNotVoting
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: critical }
            exp_annotations:
              summary: The validator is not voting, and is jailed if that lasts.

  - interval: 5s
    input_series:
      - series: tuvalo_clock_offset_seconds{job="tuvalo-validator",instance="healthy"}
        values: 0.2x120
      - series: tuvalo_clock_offset_seconds{job="tuvalo-validator",instance="failing"}
        values: 0x60 -3x60
    alert_rule_test:
      - alertname: TuvaloClockOffset
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: This host's clock is over 1 s from the other validators' clocks or from block time.

  - interval: 5s
    input_series:
      - series: tuvalo_result_mismatches_total{job="tuvalo-validator",instance="healthy"}
        values: 0x120
      - series: tuvalo_result_mismatches_total{job="tuvalo-validator",instance="failing"}
        values: 0x60 1x60
    alert_rule_test:
      - alertname: TuvaloResultMismatch
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: critical }
            exp_annotations:
              summary: The validator computed another result than the chain. Check its version and memory.

  - interval: 5s
    input_series:
      - series: tuvalo_reachable_stake_ratio{job="tuvalo-validator",instance="healthy"}
        values: 0.76x120
      - series: tuvalo_reachable_stake_ratio{job="tuvalo-validator",instance="failing"}
        values: 1x60 0.72x60
    alert_rule_test:
      - alertname: TuvaloQuorumAtRisk
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: critical }
            exp_annotations:
              summary: A quarter or more of the stake is unreachable. The chain halts at a third.

  - interval: 5s
    input_series:
      - series: tuvalo_connected_peers{job="tuvalo-validator",instance="healthy"}
        values: 20x100 19x20
      - series: tuvalo_validators{job="tuvalo-validator",instance="healthy"}
        values: 21x120
      - series: tuvalo_connected_peers{job="tuvalo-validator",instance="failing"}
        values: 20x30 19x90
      - series: tuvalo_validators{job="tuvalo-validator",instance="failing"}
        values: 21x120
    alert_rule_test:
      - alertname: TuvaloPeerDisconnected
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: A validator is not connected. tuvalo status names it.

  - interval: 5s
    input_series:
      - series: tuvalo_oracle_fed_markets{job="tuvalo-validator",instance="healthy"}
        values: 119x60 120x60
      - series: tuvalo_oracle_fed_markets{job="tuvalo-validator",instance="failing"}
        values: 120x60 119x60
    alert_rule_test:
      - alertname: TuvaloOracleFeedIncomplete
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: The price feed is down or has lost markets. Read the oracle feeder's log.

  - interval: 5s
    input_series:
      - series: tuvalo_oracle_failed_sources{job="tuvalo-validator",instance="healthy"}
        values: 0x114 1x6
      - series: tuvalo_oracle_failed_sources{job="tuvalo-validator",instance="failing"}
        values: 0x40 1x80
    alert_rule_test:
      - alertname: TuvaloOracleSourceFailed
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: A price source is down, rate limited, frozen or wrong. The oracle feeder's log names it.

  - interval: 5s
    input_series:
      - series: tuvalo_oracle_degraded_markets{job="tuvalo-validator",instance="healthy"}
        values: 0x90 1x30
      - series: tuvalo_oracle_degraded_markets{job="tuvalo-validator",instance="failing"}
        values: 0x40 1x80
    alert_rule_test:
      - alertname: TuvaloOracleMarketDegraded
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: A market has no agreed price, or no spare source. The oracle feeder's log names it.

  - interval: 5s
    input_series:
      - series: tuvalo_timed_out_rounds_total{job="tuvalo-validator",instance="healthy"}
        values: 0+1x120
      - series: tuvalo_rounds_total{job="tuvalo-validator",instance="healthy"}
        values: 0+100x120
      - series: tuvalo_timed_out_rounds_total{job="tuvalo-validator",instance="failing"}
        values: 0+10x120
      - series: tuvalo_rounds_total{job="tuvalo-validator",instance="failing"}
        values: 0+100x120
    alert_rule_test:
      - alertname: TuvaloRoundsTimingOut
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: Over 5% of rounds run to their deadline. Check the network and the disks.

  - interval: 5s
    input_series:
      - series: tuvalo_invalid_messages_total{job="tuvalo-validator",instance="healthy"}
        values: 3x120
      - series: tuvalo_invalid_messages_total{job="tuvalo-validator",instance="failing"}
        values: 0x60 1x60
    alert_rule_test:
      - alertname: TuvaloInvalidMessages
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: A peer sent invalid consensus messages. The log has the cause.

  - interval: 5s
    input_series:
      - series: tuvalo_flow_pressure{job="tuvalo-validator",instance="healthy",reason="verification"}
        values: 0x100 1x4 0x15
      - series: tuvalo_flow_pressure{job="tuvalo-validator",instance="failing",reason="verification"}
        values: 1x120
    alert_rule_test:
      - alertname: TuvaloOverloaded
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning, reason: verification }
            exp_annotations:
              summary: Orders are rationed. The reason label names the stage that is the limit.

  - interval: 5s
    input_series:
      - series: tuvalo_execution_backlog_blocks{job="tuvalo-validator",instance="healthy"}
        values: 1x120
      - series: tuvalo_execution_backlog_blocks{job="tuvalo-validator",instance="failing"}
        values: 1x60 10x60
    alert_rule_test:
      - alertname: TuvaloExecutionBehind
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: Execution trails finality. Orders are refused from 19 blocks on.

  - interval: 5s
    input_series:
      - series: tuvalo_stage_seconds_bucket{job="tuvalo-validator",instance="healthy",stage="log_sync",le="0.02"}
        values: 0+100x120
      - series: tuvalo_stage_seconds_bucket{job="tuvalo-validator",instance="healthy",stage="log_sync",le="0.05"}
        values: 0+100x120
      - series: tuvalo_stage_seconds_bucket{job="tuvalo-validator",instance="healthy",stage="log_sync",le="+Inf"}
        values: 0+100x120
      - series: tuvalo_stage_seconds_bucket{job="tuvalo-validator",instance="failing",stage="log_sync",le="0.02"}
        values: 0+90x120
      - series: tuvalo_stage_seconds_bucket{job="tuvalo-validator",instance="failing",stage="log_sync",le="0.05"}
        values: 0+100x120
      - series: tuvalo_stage_seconds_bucket{job="tuvalo-validator",instance="failing",stage="log_sync",le="+Inf"}
        values: 0+100x120
    alert_rule_test:
      - alertname: TuvaloSlowDisk
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning, stage: log_sync }
            exp_annotations:
              summary: Over 1% of disk syncs take more than 20 ms, which delays votes.

  - interval: 5s
    input_series:
      - series: tuvalo_connected_verifiers{job="tuvalo-validator",instance="healthy"}
        values: 0x120
      - series: tuvalo_connected_verifiers{job="tuvalo-validator",instance="failing"}
        values: 2x60 1x60
    alert_rule_test:
      - alertname: TuvaloVerifierLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: A verifier process has disconnected.

  - interval: 5s
    input_series:
      - series: tuvalo_finalized_age_seconds{job="tuvalo-observer",instance="healthy"}
        values: 0.06x120
      - series: tuvalo_finalized_age_seconds{job="tuvalo-observer",instance="failing"}
        values: 0.06x60 5+5x60
    alert_rule_test:
      - alertname: TuvaloObserverBehind
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-observer, instance: failing, severity: warning }
            exp_annotations:
              summary: The observer has no recent block. Check its upstreams.

  - interval: 5s
    input_series:
      - series: tuvalo_disk_full_seconds{job="tuvalo-validator",instance="healthy"}
        values: 2000000x120
      - series: tuvalo_disk_full_seconds{job="tuvalo-validator",instance="failing"}
        values: 1000000x120
    alert_rule_test:
      - alertname: TuvaloDiskFilling
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: The disk will be full within 14 days. On a validator, name archives or lower history_retention_blocks.

  - interval: 5s
    input_series:
      - series: tuvalo_disk_full_seconds{job="tuvalo-validator",instance="healthy"}
        values: 1000000x120
      - series: tuvalo_disk_full_seconds{job="tuvalo-validator",instance="failing"}
        values: 80000x120
    alert_rule_test:
      - alertname: TuvaloDiskAlmostFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: critical }
            exp_annotations:
              summary: The disk will be full within a day, and the node will then stop.

  - interval: 5s
    input_series:
      - series: tuvalo_finalized_height{job="tuvalo-validator",instance="healthy"}
        values: 100000x120
      - series: tuvalo_finalized_height{job="tuvalo-validator",instance="failing"}
        values: 100000x120
      - series: tuvalo_archived_height{job="tuvalo-validator",instance="healthy"}
        values: 0x120
      - series: tuvalo_archived_height{job="tuvalo-validator",instance="failing"}
        values: 0x120
      - series: tuvalo_archives{job="tuvalo-validator",instance="healthy"}
        values: 0x120
      - series: tuvalo_archives{job="tuvalo-validator",instance="failing"}
        values: 1x120
    alert_rule_test:
      - alertname: TuvaloArchiveBehind
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: An archive lacks the last hour of history, which cannot be pruned until it has it.

  - interval: 5s
    input_series:
      - series: tuvalo_archive_errors_total{job="tuvalo-validator",instance="healthy"}
        values: 1x120
      - series: tuvalo_archive_errors_total{job="tuvalo-validator",instance="failing"}
        values: 0+1x120
    alert_rule_test:
      - alertname: TuvaloArchiveFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: tuvalo-validator, instance: failing, severity: warning }
            exp_annotations:
              summary: An archive cannot be written or returns invalid segments. The log has the cause.
