rule_files: [../../packaging/examples/alerts.yml, ../../packaging/examples/fleet-alerts.yml]
tests:
  # Replica c vanishes from both groups after five minutes. In "planned" it was drained first.
  - interval: 1m
    input_series:
      - {series: 'understudy_replica_ready{group="crashed",replica="a"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="crashed",replica="b"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="crashed",replica="c"}', values: 1x5 stale}
      - {series: 'understudy_replica_ready{group="planned",replica="a"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="planned",replica="b"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="planned",replica="c"}', values: 1x5 stale}
      - {series: 'understudy_replica_draining{group="planned",replica="c"}', values: 1x5 stale}
    alert_rule_test:
      - {alertname: UnderstudyGroupUnprotected, eval_time: 4m, exp_alerts: []}
      - alertname: UnderstudyGroupUnprotected
        eval_time: 10m
        exp_alerts:
          - &crashed
            exp_labels: {group: crashed, severity: warning}
            exp_annotations: {summary: "crashed might not survive a crash. Run `understudy status`."}
      - alertname: UnderstudyGroupUnprotected
        eval_time: 80m
        exp_alerts:
          - *crashed
          - exp_labels: {group: planned, severity: warning}
            exp_annotations: {summary: "planned might not survive a crash. Run `understudy status`."}

  # The repair of "stuck" waits for good, and that of "queued" for ten minutes.
  - interval: 1m
    input_series:
      - {series: 'understudy_repair_waits{group="stuck",machine="m1"}', values: 1x30}
      - {series: 'understudy_repair_waits{group="stuck",machine="m2"}', values: 0x30}
      - {series: 'understudy_repair_waits{group="queued",machine="m1"}', values: 1x10 0x20}
    alert_rule_test:
      - alertname: UnderstudyRepairWaits
        eval_time: 20m
        exp_alerts:
          - exp_labels: {group: stuck, severity: critical}
            exp_annotations: {summary: "stuck has lost a replica, and cannot get another. Run `understudy status`."}

  # One gateway loses the group, and later the other.
  - interval: 1m
    input_series:
      - {series: 'understudy_gateway_refusing{group="share",gateway="g1"}', values: 1x20}
      - {series: 'understudy_gateway_refusing{group="share",gateway="g2"}', values: 0x9 1x10}
    alert_rule_test:
      - {alertname: UnderstudyGroupDown, eval_time: 8m, exp_alerts: []}
      - alertname: UnderstudyGroupDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {group: share, severity: critical}
            exp_annotations: {summary: "share is not being served. Run `understudy status`."}

  # The primary stays, but its server stops listening.
  - interval: 1m
    input_series:
      - {series: 'understudy_replica_primary{group="share",replica="a"}', values: 1x20}
      - {series: 'understudy_replica_serves_nobody{group="share",replica="a"}', values: 0x9 1x10}
    alert_rule_test:
      - {alertname: UnderstudyGroupDown, eval_time: 8m, exp_alerts: []}
      - alertname: UnderstudyGroupDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {group: share, severity: critical}
            exp_annotations: {summary: "share is not being served. Run `understudy status`."}

  # The volume fills up.
  - interval: 1m
    input_series:
      - {series: 'understudy_volume_limit_bytes{group="share",replica="a"}', values: 1000x40}
      - {series: 'understudy_volume_free_bytes{group="share",replica="a"}', values: 500x9 50x19 0x10}
    alert_rule_test:
      - {alertname: UnderstudyVolumeNearlyFull, eval_time: 15m, exp_alerts: []}
      - {alertname: UnderstudyVolumeFull, eval_time: 25m, exp_alerts: []}
      - alertname: UnderstudyVolumeNearlyFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {group: share, severity: warning}
            exp_annotations: {summary: "The volume of share is nearly full. Run `understudy status`."}
      - alertname: UnderstudyVolumeFull
        eval_time: 35m
        exp_alerts:
          - exp_labels: {group: share, severity: critical}
            exp_annotations: {summary: "The volume of share is full. Run `understudy status`."}

  # A save is refused, and the operator removes the rescued file.
  - interval: 1m
    input_series:
      - {series: 'understudy_volume_rescued_files{group="share",replica="a"}', values: 0x4 1x9 0x5}
    alert_rule_test:
      - {alertname: UnderstudySaveRefused, eval_time: 18m, exp_alerts: []}
      - alertname: UnderstudySaveRefused
        eval_time: 8m
        exp_alerts:
          - exp_labels: {group: share, severity: warning}
            exp_annotations:
              summary: "A save in share met a limit, and its old version was rescued. Run `understudy status`."

  # The server leaks.
  - interval: 1m
    input_series:
      - {series: 'understudy_server_memory_limit_bytes{group="share",replica="a"}', values: 1000x20}
      - {series: 'understudy_server_memory_bytes{group="share",replica="a"}', values: 500+50x20}
    alert_rule_test:
      - {alertname: UnderstudyServerShortOfMemory, eval_time: 8m, exp_alerts: []}
      - alertname: UnderstudyServerShortOfMemory
        eval_time: 11m
        exp_alerts:
          - exp_labels: {group: share, severity: warning}
            exp_annotations: {summary: "The server of share uses nearly all that its machines can spare."}
  - interval: 1m
    input_series:
      - {series: 'understudy_server_kills_total{group="share",replica="a"}', values: 0x9 1x80}
    alert_rule_test:
      - {alertname: UnderstudyKilledAProcess, eval_time: 5m, exp_alerts: []}
      - alertname: UnderstudyKilledAProcess
        eval_time: 15m
        exp_alerts:
          - exp_labels: {group: share, severity: warning}
            exp_annotations: {summary: "share killed a process of its server. Run `understudy status`."}
      - {alertname: UnderstudyKilledAProcess, eval_time: 80m, exp_alerts: []}

  # The mirror stops after ten minutes. Replica b has been cut off from it all along.
  - interval: 1m
    input_series:
      - {series: 'understudy_mirror_age_seconds{group="share",mirror="far",replica="a"}', values: 30x10 90+60x20}
      - {series: 'understudy_mirror_age_seconds{group="share",mirror="far",replica="b"}', values: 900+60x30}
      - {series: 'understudy_mirror_interval_seconds{group="share",mirror="far",replica="a"}', values: 60x30}
      - {series: 'understudy_mirror_interval_seconds{group="share",mirror="far",replica="b"}', values: 60x30}
    alert_rule_test:
      - {alertname: UnderstudyFarCopyStale, eval_time: 19m, exp_alerts: []}
      - alertname: UnderstudyFarCopyStale
        eval_time: 22m
        exp_alerts:
          - exp_labels: {group: share, mirror: far, severity: warning}
            exp_annotations: {summary: "The far copy of share on far has fallen behind."}

  # Only "neglected" stays at a quota, and misses its hourly snapshots and its daily backups.
  - interval: 1m
    input_series:
      - {series: 'understudy_quotas_full{group="neglected"}', values: 1x2000}
      - {series: 'understudy_quotas_full{group="kept"}', values: 1x5 0x1995}
      - {series: 'understudy_snapshot_interval_seconds{group="neglected"}', values: 3600x2000}
      - {series: 'understudy_snapshot_interval_seconds{group="kept"}', values: 3600x2000}
      - {series: 'understudy_last_snapshot_timestamp_seconds{group="neglected"}', values: 1x2000}
      - {series: 'understudy_last_snapshot_timestamp_seconds{group="kept"}', values: 1+60x2000}
      - {series: 'understudy_last_snapshot_timestamp_seconds{group="unscheduled"}', values: 1x2000}
      - {series: 'understudy_last_backup_timestamp_seconds{group="neglected"}', values: 1x100 stale}
      - {series: 'understudy_last_backup_timestamp_seconds{group="kept",replica="a"}', values: 1x2000}
      - {series: 'understudy_last_backup_timestamp_seconds{group="kept",replica="b"}', values: 1x1440 86400x560}
    alert_rule_test:
      - {alertname: UnderstudyQuotaFull, eval_time: 5m, exp_alerts: []}
      - {alertname: UnderstudySnapshotStale, eval_time: 2h, exp_alerts: []}
      - {alertname: UnderstudyBackupStale, eval_time: 25h, exp_alerts: []}
      - alertname: UnderstudyQuotaFull
        eval_time: 15m
        exp_alerts:
          - exp_labels: {group: neglected, severity: warning}
            exp_annotations: {summary: "A user or folder in neglected is at its quota. Run `understudy quota list`."}
      - alertname: UnderstudySnapshotStale
        eval_time: 3h
        exp_alerts:
          - exp_labels: {group: neglected, severity: warning}
            exp_annotations: {summary: "neglected has missed its snapshots. Run `understudy snapshot list`."}
      - alertname: UnderstudyBackupStale
        eval_time: 27h
        exp_alerts:
          - exp_labels: {group: neglected, severity: warning}
            exp_annotations: {summary: "neglected has had no backup for over a day."}

  # Every machine of "dark" loses power. The targets of "removed" are taken out.
  - interval: 1m
    input_series:
      - {series: 'understudy_replica_primary{group="dark",job="understudy",instance="a"}', values: 1x5 stale}
      - {series: 'up{job="understudy",instance="a"}', values: 1x5 0x200}
      - {series: 'understudy_replica_primary{group="removed",job="understudy",instance="b"}', values: 1x5 stale}
      - {series: 'up{job="understudy",instance="b"}', values: 1x5 stale}
      - {series: 'understudy_replica_primary{group="served",job="understudy",instance="c"}', values: 0x5 stale}
      - {series: 'up{job="understudy",instance="c"}', values: 1x5 0x200}
      - {series: 'understudy_replica_primary{group="served",job="understudy",instance="d"}', values: 1x205}
    alert_rule_test:
      - {alertname: UnderstudyGroupDown, eval_time: 5m, exp_alerts: []}
      - alertname: UnderstudyGroupDown
        eval_time: 7m
        exp_alerts: &dark
          - exp_labels: {group: dark, severity: critical}
            exp_annotations: {summary: "dark is not being served. Run `understudy status`."}
      - {alertname: UnderstudyGroupDown, eval_time: 3h, exp_alerts: *dark}

  # Replica c of "undone" was drained for a moment, and that of "beside" still is. Then b fails in both.
  # That of "left" stays drained, and is never ready again.
  - interval: 1m
    input_series:
      - {series: 'understudy_replica_ready{group="undone",replica="a"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="undone",replica="b"}', values: 1x5 0x85}
      - {series: 'understudy_replica_ready{group="undone",replica="c"}', values: 1x90}
      - {series: 'understudy_replica_draining{group="undone",replica="c"}', values: 0 1 0x88}
      - {series: 'understudy_replica_ready{group="beside",replica="a"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="beside",replica="b"}', values: 1x5 0x85}
      - {series: 'understudy_replica_ready{group="beside",replica="c"}', values: 1x90}
      - {series: 'understudy_replica_draining{group="beside",replica="c"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="left",replica="a"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="left",replica="b"}', values: 1x90}
      - {series: 'understudy_replica_ready{group="left",replica="c"}', values: 1x5 0x85}
      - {series: 'understudy_replica_draining{group="left",replica="c"}', values: 1x90}
    alert_rule_test:
      - alertname: UnderstudyGroupUnprotected
        eval_time: 10m
        exp_alerts:
          - &undone
            exp_labels: {group: undone, severity: warning}
            exp_annotations: {summary: "undone might not survive a crash. Run `understudy status`."}
          - &beside
            exp_labels: {group: beside, severity: warning}
            exp_annotations: {summary: "beside might not survive a crash. Run `understudy status`."}
      - alertname: UnderstudyGroupUnprotected
        eval_time: 80m
        exp_alerts:
          - *undone
          - *beside
          - exp_labels: {group: left, severity: warning}
            exp_annotations: {summary: "left might not survive a crash. Run `understudy status`."}

  # Replica b has not heard of the damage in "share", nor that "mended" has been mended.
  - interval: 1m
    input_series:
      - {series: 'understudy_mirror_age_seconds{group="share",mirror="far",replica="a"}', values: 30x10}
      - {series: 'understudy_mirror_age_seconds{group="share",mirror="far",replica="b"}', values: 900+60x10}
      - {series: 'understudy_mirror_damaged_blocks{group="share",mirror="far",replica="a"}', values: 2x10}
      - {series: 'understudy_mirror_damaged_blocks{group="share",mirror="far",replica="b"}', values: 0x10}
      - {series: 'understudy_mirror_age_seconds{group="mended",mirror="far",replica="a"}', values: 30x10}
      - {series: 'understudy_mirror_age_seconds{group="mended",mirror="far",replica="b"}', values: 900+60x10}
      - {series: 'understudy_mirror_damaged_blocks{group="mended",mirror="far",replica="a"}', values: 0x10}
      - {series: 'understudy_mirror_damaged_blocks{group="mended",mirror="far",replica="b"}', values: 2x10}
    alert_rule_test:
      - alertname: UnderstudyFarCopyDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {group: share, mirror: far, severity: warning}
            exp_annotations: {summary: "The far copy of share on far has damaged blocks."}

  # Neither its schedule nor its backup job has ever succeeded.
  - interval: 1m
    input_series:
      - {series: 'understudy_replica_primary{group="never",replica="a"}', values: 1x1700}
      - {series: 'understudy_snapshot_interval_seconds{group="never",replica="a"}', values: 3600x1700}
    alert_rule_test:
      - {alertname: UnderstudySnapshotStale, eval_time: 2h, exp_alerts: []}
      - {alertname: UnderstudyBackupStale, eval_time: 25h, exp_alerts: []}
      - alertname: UnderstudySnapshotStale
        eval_time: 3h
        exp_alerts:
          - exp_labels: {group: never, severity: warning}
            exp_annotations: {summary: "never has missed its snapshots. Run `understudy snapshot list`."}
      - alertname: UnderstudyBackupStale
        eval_time: 27h
        exp_alerts:
          - exp_labels: {group: never, severity: warning}
            exp_annotations: {summary: "never has had no backup for over a day."}
