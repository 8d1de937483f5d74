# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: FencelogNodeDown does not fire
    interval: 1m
    input_series:
      - series: 'up{job="fencelog",instance="n1"}'
        values: 1x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogNodeDown
        exp_alerts: []
  - name: FencelogNodeDown fires
    interval: 1m
    input_series:
      - series: 'up{job="fencelog",instance="n1"}'
        values: 0x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, instance: n1}
            exp_annotations:
              summary: n1 does not answer scrapes
              runbook: docs/monitoring.md#fencelognodedown
  - name: FencelogPeerUnreachable does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_unreachable_peers{job="fencelog",instance="n1"}'
        values: 1x30
      - series: 'up{job="fencelog",instance="n2"}'
        values: 0x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogPeerUnreachable
        exp_alerts: []
  - name: FencelogPeerUnreachable fires
    interval: 1m
    input_series:
      - series: 'fencelog_unreachable_peers{job="fencelog",instance="n1"}'
        values: 1x30
      - series: 'up{job="fencelog",instance="n2"}'
        values: 1x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogPeerUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, instance: n1}
            exp_annotations:
              summary: n1 does not hear from a running peer
              runbook: docs/monitoring.md#fencelogpeerunreachable
  - name: FencelogShardLeaderless does not fire if only the leader is not scraped
    interval: 1m
    input_series:
      - series: 'fencelog_replica_has_leader{job="fencelog",instance="n2",shard="3"}'
        values: 1x30
      - series: 'fencelog_replica_is_leader{job="fencelog",instance="n2",shard="3"}'
        values: 0x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogShardLeaderless
        exp_alerts: []
  - name: FencelogShardLeaderless fires
    interval: 1m
    input_series:
      - series: 'fencelog_replica_has_leader{job="fencelog",instance="n1",shard="3"}'
        values: 0x30
      - series: 'fencelog_replica_has_leader{job="fencelog",instance="n2",shard="3"}'
        values: 0x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogShardLeaderless
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, shard: '3'}
            exp_annotations:
              summary: Shard 3 has no leader
              runbook: docs/monitoring.md#fencelogshardleaderless
  - name: FencelogNodeUnhealthy does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_healthy{job="fencelog",instance="n1"}'
        values: 1 0 0 1x27
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogNodeUnhealthy
        exp_alerts: []
  - name: FencelogNodeUnhealthy fires
    interval: 1m
    input_series:
      - series: 'fencelog_healthy{job="fencelog",instance="n1"}'
        values: 0x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogNodeUnhealthy
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, instance: n1}
            exp_annotations:
              summary: n1 reports a problem
              runbook: docs/monitoring.md#fencelognodeunhealthy
  - name: FencelogReplicaLagging does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_replica_commit_index{job="fencelog",instance="n2",shard="3"}'
        values: 1000+1000x30
      - series: 'fencelog_replica_applied_index{job="fencelog",instance="n1",shard="3"}'
        values: 900+1000x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogReplicaLagging
        exp_alerts: []
  - name: FencelogReplicaLagging fires
    interval: 1m
    input_series:
      - series: 'fencelog_replica_commit_index{job="fencelog",instance="n2",shard="3"}'
        values: 1000+1000x30
      - series: 'fencelog_replica_applied_index{job="fencelog",instance="n1",shard="3"}'
        values: 900+500x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogReplicaLagging
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, instance: n1, shard: '3'}
            exp_annotations:
              summary: Shard 3 on n1 is over a minute behind
              runbook: docs/monitoring.md#fencelogreplicalagging
  - name: FencelogFrequentElections does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_elections_total{job="fencelog",instance="n1"}'
        values: 0x15 40x15
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogFrequentElections
        exp_alerts: []
  - name: FencelogFrequentElections fires
    interval: 1m
    input_series:
      - series: 'fencelog_elections_total{job="fencelog",instance="n1"}'
        values: 0+1x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogFrequentElections
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog}
            exp_annotations:
              summary: Leaders of fencelog fail repeatedly
              runbook: docs/monitoring.md#fencelogfrequentelections
  - name: FencelogSlowCommits does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_commit_duration_seconds_bucket{job="fencelog",instance="n1",le="0.1"}'
        values: 0+1000x30
      - series: 'fencelog_commit_duration_seconds_bucket{job="fencelog",instance="n1",le="1"}'
        values: 0+1000x30
      - series: 'fencelog_commit_duration_seconds_bucket{job="fencelog",instance="n1",le="+Inf"}'
        values: 0+1000x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogSlowCommits
        exp_alerts: []
  - name: FencelogSlowCommits fires
    interval: 1m
    input_series:
      - series: 'fencelog_commit_duration_seconds_bucket{job="fencelog",instance="n1",le="0.1"}'
        values: 0+900x30
      - series: 'fencelog_commit_duration_seconds_bucket{job="fencelog",instance="n1",le="1"}'
        values: 0+1000x30
      - series: 'fencelog_commit_duration_seconds_bucket{job="fencelog",instance="n1",le="+Inf"}'
        values: 0+1000x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogSlowCommits
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, instance: n1}
            exp_annotations:
              summary: Commit p99 on n1 exceeds 100 ms
              runbook: docs/monitoring.md#fencelogslowcommits
  - name: FencelogSlowDisk does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_disk_lag_seconds{job="fencelog",instance="n1"}'
        values: 0x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogSlowDisk
        exp_alerts: []
  - name: FencelogSlowDisk fires
    interval: 1m
    input_series:
      - series: 'fencelog_disk_lag_seconds{job="fencelog",instance="n1"}'
        values: 0+60x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogSlowDisk
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, instance: n1}
            exp_annotations:
              summary: The disk of n1 is slow or hung
              runbook: docs/monitoring.md#fencelogslowdisk
  - name: FencelogSlowDisk fires on slow fsyncs
    interval: 1m
    input_series:
      - series: 'fencelog_fsync_duration_seconds_bucket{job="fencelog",instance="n1",le="0.05"}'
        values: 0+900x30
      - series: 'fencelog_fsync_duration_seconds_bucket{job="fencelog",instance="n1",le="1"}'
        values: 0+1000x30
      - series: 'fencelog_fsync_duration_seconds_bucket{job="fencelog",instance="n1",le="+Inf"}'
        values: 0+1000x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogSlowDisk
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, instance: n1}
            exp_annotations:
              summary: The disk of n1 is slow or hung
              runbook: docs/monitoring.md#fencelogslowdisk
  - name: FencelogEventLoopStalled does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_loop_lag_seconds{job="fencelog",instance="n1"}'
        values: 0.002x19 0.5 0.002x10
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogEventLoopStalled
        exp_alerts: []
  - name: FencelogEventLoopStalled fires
    interval: 1m
    input_series:
      - series: 'fencelog_loop_lag_seconds{job="fencelog",instance="n1"}'
        values: 0.5x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogEventLoopStalled
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, instance: n1}
            exp_annotations:
              summary: The event loop of n1 stalls
              runbook: docs/monitoring.md#fencelogeventloopstalled
  - name: FencelogHeapFilling does not fire
    interval: 1m
    input_series:
      - series: 'jvm_memory_used_bytes{job="fencelog",instance="n1",area="heap"}'
        values: 950x12 500 950x10
      - series: 'jvm_memory_max_bytes{job="fencelog",instance="n1",area="heap"}'
        values: 1000x30
      - series: 'fencelog_healthy{job="fencelog",instance="n1"}'
        values: 1x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogHeapFilling
        exp_alerts: []
  - name: FencelogHeapFilling fires
    interval: 1m
    input_series:
      - series: 'jvm_memory_used_bytes{job="fencelog",instance="n1",area="heap"}'
        values: 850x30
      - series: 'jvm_memory_max_bytes{job="fencelog",instance="n1",area="heap"}'
        values: 1000x30
      - series: 'fencelog_healthy{job="fencelog",instance="n1"}'
        values: 1x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogHeapFilling
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, instance: n1, area: heap}
            exp_annotations:
              summary: The heap of n1 is filling
              runbook: docs/monitoring.md#fencelogheapfilling
  - name: FencelogShardClosed does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_replica_is_closed{job="fencelog",instance="n1",shard="3"}'
        values: 0x5
      - series: 'fencelog_replica_is_leader{job="fencelog",instance="n1",shard="3"}'
        values: 1x5
    alert_rule_test:
      - eval_time: 2m
        alertname: FencelogShardClosed
        exp_alerts: []
  - name: FencelogShardClosed fires
    interval: 1m
    input_series:
      - series: 'fencelog_replica_is_closed{job="fencelog",instance="n1",shard="3"}'
        values: 1x5
      - series: 'fencelog_replica_is_leader{job="fencelog",instance="n1",shard="3"}'
        values: 1x5
    alert_rule_test:
      - eval_time: 2m
        alertname: FencelogShardClosed
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, shard: '3'}
            exp_annotations:
              summary: Shard 3 refuses writes until keys reconcile
              runbook: docs/monitoring.md#fencelogshardclosed
  - name: FencelogHistoryLost does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_lost_history_files{job="fencelog",instance="n1"}'
        values: 0x5
    alert_rule_test:
      - eval_time: 2m
        alertname: FencelogHistoryLost
        exp_alerts: []
  - name: FencelogHistoryLost fires
    interval: 1m
    input_series:
      - series: 'fencelog_lost_history_files{job="fencelog",instance="n1"}'
        values: 1x5
    alert_rule_test:
      - eval_time: 2m
        alertname: FencelogHistoryLost
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, instance: n1}
            exp_annotations:
              summary: n1 holds committed entries that a shard has lost
              runbook: docs/monitoring.md#fenceloghistorylost
  - name: FencelogStateNearLimit does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_state_bytes{job="fencelog",instance="n1"}'
        values: 790x5
      - series: 'fencelog_state_limit_bytes{job="fencelog",instance="n1"}'
        values: 1000x5
    alert_rule_test:
      - eval_time: 2m
        alertname: FencelogStateNearLimit
        exp_alerts: []
  - name: FencelogStateNearLimit fires
    interval: 1m
    input_series:
      - series: 'fencelog_state_bytes{job="fencelog",instance="n1"}'
        values: 810x5
      - series: 'fencelog_state_limit_bytes{job="fencelog",instance="n1"}'
        values: 1000x5
    alert_rule_test:
      - eval_time: 2m
        alertname: FencelogStateNearLimit
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, instance: n1}
            exp_annotations:
              summary: The replicated state of n1 is near its limit
              runbook: docs/monitoring.md#fencelogstatenearlimit
  - name: FencelogDiskFilling does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_disk_time_until_full_seconds{job="fencelog",instance="n1"}'
        values: 100000x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogDiskFilling
        exp_alerts: []
  - name: FencelogDiskFilling fires
    interval: 1m
    input_series:
      - series: 'fencelog_disk_time_until_full_seconds{job="fencelog",instance="n1"}'
        values: 20000-60x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogDiskFilling
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, instance: n1}
            exp_annotations:
              summary: The data volume of n1 is filling up
              runbook: docs/monitoring.md#fencelogdiskfilling
  - name: FencelogDiskFilling fires on a volume that has stopped filling because it is full
    interval: 1m
    input_series:
      - series: 'fencelog_disk_free_bytes{job="fencelog",instance="n1"}'
        values: 1000000x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogDiskFilling
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, instance: n1}
            exp_annotations:
              summary: The data volume of n1 is filling up
              runbook: docs/monitoring.md#fencelogdiskfilling
  - name: FencelogConsumerLagging does not fire
    interval: 1m
    input_series:
      - series: 'fencelog_consumer_lag_records{job="fencelog",instance="n1",shard="3",consumer="reports"}'
        values: 500x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogConsumerLagging
        exp_alerts: []
  - name: A daily backup fires no alert, and a missed one fires FencelogBackupOverdue
    interval: 1m
    input_series:
      - series: 'fencelog_consumer_lag_records{job="fencelog",instance="n1",shard="3",consumer="fencelog-backup.1f"}'
        values: 100+37500x1439 100+37500x1700
    alert_rule_test:
      - eval_time: 20h
        alertname: FencelogConsumerLagging
        exp_alerts: []
      - eval_time: 49h
        alertname: FencelogBackupOverdue
        exp_alerts: []
      - eval_time: 51h
        alertname: FencelogBackupOverdue
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, consumer: fencelog-backup.1f}
            exp_annotations:
              summary: The last backup of fencelog-backup.1f is over 26 hours old
              runbook: docs/monitoring.md#fencelogbackupoverdue
  - name: FencelogBackupOverdue fires if only another shard advances
    interval: 1m
    input_series:
      - series: 'fencelog_consumer_lag_records{job="fencelog",instance="n1",shard="3",consumer="fencelog-backup.1f"}'
        values: 100+10x1700
      - series: 'fencelog_consumer_lag_records{job="fencelog",instance="n1",shard="4",consumer="fencelog-backup.1f"}'
        values: 100+10x1000 100+10x700
    alert_rule_test:
      - eval_time: 27h
        alertname: FencelogBackupOverdue
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, consumer: fencelog-backup.1f}
            exp_annotations:
              summary: The last backup of fencelog-backup.1f is over 26 hours old
              runbook: docs/monitoring.md#fencelogbackupoverdue
  - name: FencelogBackupOverdue fires if only a restarted replica has a lower lag
    interval: 1m
    input_series:
      - series: 'fencelog_consumer_lag_records{job="fencelog",instance="n1",shard="3",consumer="fencelog-backup.1f"}'
        values: 100+10x1700
      - series: 'fencelog_consumer_lag_records{job="fencelog",instance="n2",shard="3",consumer="fencelog-backup.1f"}'
        values: 100+10x1700
      - series: 'fencelog_consumer_lag_records{job="fencelog",instance="n3",shard="3",consumer="fencelog-backup.1f"}'
        values: 100+10x1000 5000 10120+10x698
    alert_rule_test:
      - eval_time: 27h
        alertname: FencelogBackupOverdue
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, consumer: fencelog-backup.1f}
            exp_annotations:
              summary: The last backup of fencelog-backup.1f is over 26 hours old
              runbook: docs/monitoring.md#fencelogbackupoverdue
  - name: FencelogConsumerLagging fires
    interval: 1m
    input_series:
      - series: 'fencelog_consumer_lag_records{job="fencelog",instance="n1",shard="3",consumer="reports"}'
        values: 1000000+1000x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogConsumerLagging
        exp_alerts:
          - exp_labels: {severity: warning, job: fencelog, shard: '3', consumer: reports}
            exp_annotations:
              summary: Consumer reports is behind on shard 3
              runbook: docs/monitoring.md#fencelogconsumerlagging
  - name: FencelogMessagesUndelivered fires on the affected node only
    interval: 1m
    input_series:
      - series: 'fencelog_oldest_undelivered_message_seconds{job="fencelog",instance="n1"}'
        values: 60+60x30
      - series: 'fencelog_oldest_undelivered_message_seconds{job="fencelog",instance="n2"}'
        values: 0.05x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogMessagesUndelivered
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, instance: n1}
            exp_annotations:
              summary: n1 cannot deliver messages between shards
              runbook: docs/monitoring.md#fencelogmessagesundelivered
  - name: FencelogMessagePairStopped fires on the affected node only
    interval: 1m
    input_series:
      - series: 'fencelog_stopped_message_pairs{job="fencelog",instance="n1"}'
        values: 1x30
      - series: 'fencelog_stopped_message_pairs{job="fencelog",instance="n2"}'
        values: 0x30
    alert_rule_test:
      - eval_time: 20m
        alertname: FencelogMessagePairStopped
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, instance: n1}
            exp_annotations:
              summary: n1 has stopped a shard pair whose ends disagree
              runbook: docs/monitoring.md#fencelogmessagepairstopped
  - name: FencelogCertificateExpiring fires 14 days before the expiry
    interval: 1m
    input_series:
      - series: 'fencelog_certificate_expiry_timestamp_seconds{job="fencelog",instance="n1"}'
        values: 1210200x30
    alert_rule_test:
      - eval_time: 5m
        alertname: FencelogCertificateExpiring
        exp_alerts: []
      - eval_time: 20m
        alertname: FencelogCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: critical, job: fencelog, instance: n1}
            exp_annotations:
              summary: A certificate of n1 expires within 14 days
              runbook: docs/monitoring.md#fencelogcertificateexpiring
