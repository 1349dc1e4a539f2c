# Prometheus alert rules. They expect the nodes to be scraped by a job named "understudy".
groups:
  - name: understudy
    rules:
      # The last arm is for a group of which no node answers. It ends once its targets are removed.
      - alert: UnderstudyGroupDown
        expr: >
          min by (group) (understudy_gateway_refusing) == 1
          or sum by (group) (understudy_replica_primary) == 0
          or max by (group) (understudy_replica_serves_nobody) == 1
          or group by (group) (last_over_time(understudy_replica_primary[7d]) and on (job, instance) up == 0)
          unless group by (group) (understudy_replica_primary or understudy_gateway_refusing == 0)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} is not being served. Run `understudy status`."

      # A replica that is drained may be away for an hour. No other is excused meanwhile.
      - alert: UnderstudyGroupUnprotected
        expr: >
          sum by (group) (
            last_over_time(understudy_replica_draining[1h]) == 1
            and max_over_time(understudy_replica_ready[1h]) == 1
            or understudy_replica_ready
          ) < 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} might not survive a crash. Run `understudy status`."

      - alert: UnderstudyNodeDown
        expr: up{job="understudy"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node at {{ $labels.instance }} does not answer."

      - alert: UnderstudyFrequentFailovers
        expr: max by (group) (changes(understudy_replica_epoch[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} keeps changing its primary. Run `understudy history`."

      - alert: UnderstudyServerKeepsExiting
        expr: max by (group) (changes(understudy_server_starts_total[15m])) > 3
        labels: {severity: critical}
        annotations:
          summary: "The server of {{ $labels.group }} keeps exiting. See the primary's log."

      - alert: UnderstudyServerNotDeterministic
        expr: max by (group) (understudy_server_nondeterministic) == 1
        labels: {severity: critical}
        annotations:
          summary: "The copies of {{ $labels.group }}'s server differ. Run `understudy check`."

      - alert: UnderstudyVolumeNearlyFull
        expr: >
          max by (group) (understudy_volume_free_bytes / understudy_volume_limit_bytes) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The volume of {{ $labels.group }} is nearly full. Run `understudy status`."

      - alert: UnderstudyVolumeFull
        expr: >
          max by (group) (understudy_volume_free_bytes / understudy_volume_limit_bytes) < 0.01
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The volume of {{ $labels.group }} is full. Run `understudy status`."

      - alert: UnderstudyQuotaFull
        expr: max by (group) (understudy_quotas_full) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A user or folder in {{ $labels.group }} is at its quota. Run `understudy quota list`."

      - alert: UnderstudySnapshotStale
        expr: >
          time() - (
            max by (group) (understudy_last_snapshot_timestamp_seconds)
            or min by (group) (min_over_time(timestamp(understudy_snapshot_interval_seconds)[70d:1h]))
          ) > 2 * max by (group) (understudy_snapshot_interval_seconds)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has missed its snapshots. Run `understudy snapshot list`."

      # For a daily job that ends with `understudy backed-up`. Emptied replicas forget its time.
      # If none is known, the time counts from when the group was first seen.
      - alert: UnderstudyBackupStale
        expr: >
          time() - (
            max by (group) (max_over_time(understudy_last_backup_timestamp_seconds[7d]))
            or min by (group) (min_over_time(timestamp(understudy_replica_primary)[7d:1h]))
            and group by (group) (understudy_replica_primary)
          ) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has had no backup for over a day."

      - alert: UnderstudySaveRefused
        expr: max by (group) (understudy_volume_rescued_files) > 0
        labels: {severity: warning}
        annotations:
          summary: "A save in {{ $labels.group }} met a limit, and its old version was rescued. Run `understudy status`."

      - alert: UnderstudyServerShortOfMemory
        expr: >
          max by (group) (understudy_server_memory_bytes / understudy_server_memory_limit_bytes) > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The server of {{ $labels.group }} uses nearly all that its machines can spare."

      - alert: UnderstudyKilledAProcess
        expr: max by (group) (increase(understudy_server_kills_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} killed a process of its server. Run `understudy status`."

      - alert: UnderstudyDiskDamaged
        expr: >
          understudy_replica_damaged_blocks > 0
          or increase(understudy_replica_mended_blocks_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.replica }} has lost blocks. Run `understudy status`."

      - alert: UnderstudyFarCopyStale
        expr: >
          min by (group, mirror) (understudy_mirror_age_seconds - understudy_mirror_interval_seconds)
          > 600
        labels: {severity: warning}
        annotations:
          summary: "The far copy of {{ $labels.group }} on {{ $labels.mirror }} has fallen behind."

      # The replica with the least age has the latest report.
      - alert: UnderstudyFarCopyDamaged
        expr: >
          max by (group, mirror) (
            understudy_mirror_damaged_blocks
            and bottomk by (group, mirror) (1, understudy_mirror_age_seconds)
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "The far copy of {{ $labels.group }} on {{ $labels.mirror }} has damaged blocks."

      - alert: UnderstudyGatewayDropsPackets
        expr: rate(understudy_gateway_dropped_packets_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} takes less than its clients send through {{ $labels.gateway }}."
