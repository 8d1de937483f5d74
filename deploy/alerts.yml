# Prometheus alert rules. Scrape each cluster under its own job, whose name starts with "fencelog".
groups:
  - name: fencelog
    rules:
      - alert: FencelogNodeDown
        expr: up{job=~"fencelog.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not answer scrapes'
          runbook: docs/monitoring.md#fencelognodedown
      - alert: FencelogPeerUnreachable
        expr: fencelog_unreachable_peers > 0 unless on (job) up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} does not hear from a running peer'
          runbook: docs/monitoring.md#fencelogpeerunreachable
      - alert: FencelogShardLeaderless
        expr: max by (job, shard) (fencelog_replica_has_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'Shard {{ $labels.shard }} has no leader'
          runbook: docs/monitoring.md#fencelogshardleaderless
      - alert: FencelogNodeUnhealthy
        expr: fencelog_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} reports a problem'
          runbook: docs/monitoring.md#fencelognodeunhealthy
      - alert: FencelogReplicaLagging
        expr: >-
          max by (job, shard) (fencelog_replica_commit_index offset 1m)
          > on (job, shard) group_right fencelog_replica_applied_index
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Shard {{ $labels.shard }} on {{ $labels.instance }} is over a minute behind'
          runbook: docs/monitoring.md#fencelogreplicalagging
      - alert: FencelogFrequentElections
        expr: sum by (job) (changes(fencelog_elections_total[15m])) > 2 * count by (job) (fencelog_elections_total)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Leaders of {{ $labels.job }} fail repeatedly'
          runbook: docs/monitoring.md#fencelogfrequentelections
      - alert: FencelogSlowCommits
        expr: histogram_quantile(0.99, rate(fencelog_commit_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Commit p99 on {{ $labels.instance }} exceeds 100 ms'
          runbook: docs/monitoring.md#fencelogslowcommits
      - alert: FencelogSlowDisk
        expr: >-
          histogram_quantile(0.99, rate(fencelog_fsync_duration_seconds_bucket[5m])) > 0.05
          or fencelog_disk_lag_seconds > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The disk of {{ $labels.instance }} is slow or hung'
          runbook: docs/monitoring.md#fencelogslowdisk
      - alert: FencelogEventLoopStalled
        expr: fencelog_loop_lag_seconds > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: 'The event loop of {{ $labels.instance }} stalls'
          runbook: docs/monitoring.md#fencelogeventloopstalled
      - alert: FencelogHeapFilling
        expr: min_over_time(jvm_memory_used_bytes{area="heap"}[10m]) > 0.8 * jvm_memory_max_bytes and on (job, instance) fencelog_healthy
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: 'The heap of {{ $labels.instance }} is filling'
          runbook: docs/monitoring.md#fencelogheapfilling
      - alert: FencelogShardClosed
        expr: max by (job, shard) (fencelog_replica_is_closed * fencelog_replica_is_leader) == 1
        labels: {severity: critical}
        annotations:
          summary: 'Shard {{ $labels.shard }} refuses writes until keys reconcile'
          runbook: docs/monitoring.md#fencelogshardclosed
      - alert: FencelogHistoryLost
        expr: fencelog_lost_history_files > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} holds committed entries that a shard has lost'
          runbook: docs/monitoring.md#fenceloghistorylost
      - alert: FencelogStateNearLimit
        expr: fencelog_state_bytes > 0.8 * fencelog_state_limit_bytes
        labels: {severity: critical}
        annotations:
          summary: 'The replicated state of {{ $labels.instance }} is near its limit'
          runbook: docs/monitoring.md#fencelogstatenearlimit
      - alert: FencelogDiskFilling
        expr: fencelog_disk_time_until_full_seconds < 6 * 3600 or fencelog_disk_free_bytes < 2 * 1024 ^ 3
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: 'The data volume of {{ $labels.instance }} is filling up'
          runbook: docs/monitoring.md#fencelogdiskfilling
      - alert: FencelogConsumerLagging
        expr: min by (job, shard, consumer) (fencelog_consumer_lag_records{consumer!~"fencelog-backup[.].*"}) > 1000000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Consumer {{ $labels.consumer }} is behind on shard {{ $labels.shard }}'
          runbook: docs/monitoring.md#fencelogconsumerlagging
      # A shard's backup with --keep-checkpoint is current when its lag falls or is 0. Until then, the previous value stays.
      # The median of the replicas decides, because a restart also lowers one replica's lag.
      - record: fencelog:shard_backup_timestamp_seconds
        expr: >-
          timestamp(quantile by (job, shard, consumer) (0.5, resets(fencelog_consumer_lag_records{consumer=~"fencelog-backup[.].*"}[5m])) >= 1)
          or timestamp(quantile by (job, shard, consumer) (0.5, fencelog_consumer_lag_records{consumer=~"fencelog-backup[.].*"}) == 0)
          or max by (job, shard, consumer) (max_over_time(fencelog:shard_backup_timestamp_seconds[1d]))
          and on (job, shard, consumer) fencelog_consumer_lag_records
          or timestamp(max by (job, shard, consumer) (fencelog_consumer_lag_records{consumer=~"fencelog-backup[.].*"}))
      - record: fencelog:backup_timestamp_seconds
        expr: min by (job, consumer) (fencelog:shard_backup_timestamp_seconds)
      - alert: FencelogBackupOverdue
        expr: time() - fencelog:backup_timestamp_seconds > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: 'The last backup of {{ $labels.consumer }} is over 26 hours old'
          runbook: docs/monitoring.md#fencelogbackupoverdue
      - alert: FencelogMessagesUndelivered
        expr: fencelog_oldest_undelivered_message_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} cannot deliver messages between shards'
          runbook: docs/monitoring.md#fencelogmessagesundelivered
      - alert: FencelogMessagePairStopped
        expr: fencelog_stopped_message_pairs > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} has stopped a shard pair whose ends disagree'
          runbook: docs/monitoring.md#fencelogmessagepairstopped
      - alert: FencelogCertificateExpiring
        expr: fencelog_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: critical}
        annotations:
          summary: 'A certificate of {{ $labels.instance }} expires within 14 days'
          runbook: docs/monitoring.md#fencelogcertificateexpiring
