# Alerts for each way in which one of Tidewater's promises comes near its limit.
# `critical` means that one more fault breaks a promise, or that calls fail now. `warning` can wait for the morning.
# They take the scrape job to be called `tidewater`, and scrapes to be 30 s apart at most.
groups:
  - name: tidewater-nodes
    rules:
      - alert: TidewaterNodeDown
        expr: up{job="tidewater"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it again, or replace it."
      - alert: TidewaterNodeUnhealthy
        expr: tidewater_healthy == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} runs, but cannot be relied on. Its /health says why."
      - alert: TidewaterNodeKeepsRestarting
        expr: resets(tidewater_uptime_seconds[30m]) >= 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} keeps restarting, as it does when its disk is damaged. Read its log."
      - alert: TidewaterClocksApart
        expr: abs(tidewater_clock_offset_seconds) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.node }} is off the cluster's. While most voters' clocks are wrong, so are the dates of new files."
      - alert: TidewaterCredentialExpiring
        expr: min by (cluster, role) (tidewater_credential_remaining_seconds) < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A credential for {{ $labels.role }} expires in {{ $value | humanizeDuration }}. Issue a new one."

  - name: tidewater-metadata
    rules:
      # How many more healthy members a replica set can lose and keep its majority.
      - record: set:tidewater_spare_members
        expr: |
          (
            sum by (cluster, region, set) (
              max by (cluster, region, node, set) (tidewater_in_set)
                * on (cluster, node) group_left max by (cluster, node) (tidewater_healthy)
            )
            or 0 * max by (cluster, region, set) (label_replace(tidewater_set_members, "region", "$1", "of_region", "(.*)"))
          )
          - floor(max by (cluster, region, set) (label_replace(tidewater_set_members, "region", "$1", "of_region", "(.*)")) / 2) - 1
      - alert: TidewaterSetNearMajority
        expr: set:tidewater_spare_members == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Set {{ $labels.set }} in {{ $labels.region }} is one failure from losing its majority. Restart none of its nodes."
      - alert: TidewaterSetLostMajority
        expr: set:tidewater_spare_members < 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Set {{ $labels.set }} in {{ $labels.region }} has lost its majority, so calls fail. Bring its nodes back with their disks."
      - alert: TidewaterVoterUnproven
        expr: tidewater_replicas_unproven > 0 and on (cluster, node) tidewater_primary == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} may not vote in {{ $value }} groups. It is catching up, or waits to hear from other voters."
      - alert: TidewaterIntentStuck
        expr: tidewater_oldest_intent_age_seconds > 10
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "An intent on {{ $labels.node }} is not being settled. It locks a name, and holds back every other region."

  - name: tidewater-regions
    rules:
      - alert: TidewaterMarkStuck
        expr: changes(tidewater_tide_mark_seconds[1m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The tide mark of {{ $labels.node }} stands still. It serves an old tree, and refuses writes."
      - alert: TidewaterRegionLagging
        expr: min by (cluster, of_region) (tidewater_region_lag_seconds) > 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.of_region }} is {{ $value | humanizeDuration }} behind the primary."
      # A steady stream leaves some backlog at all times. It is bad if it is large, or does not move.
      - record: region:tidewater_backlog_bytes
        expr: sum by (cluster, of_region) (tidewater_backlog_bytes)
      - alert: TidewaterBacklogLarge
        expr: region:tidewater_backlog_bytes > 100e9
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }}B have yet to be copied to {{ $labels.of_region }}, and depend on the regions that wrote them."
      - alert: TidewaterBacklogStuck
        expr: region:tidewater_backlog_bytes > 0 and resets(region:tidewater_backlog_bytes[10m]) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The backlog of {{ $labels.of_region }} has not fallen once in a quarter of an hour."

  # Each replica of the registry reports on its region's volumes. One that is cut off hears no disk, hence `min`.
  - name: tidewater-storage
    rules:
      - alert: TidewaterVolumesDegraded
        expr: min by (cluster, region) (tidewater_volumes_degraded) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volumes in {{ $labels.region }} lack a disk, and repair has not made up for it."
      - alert: TidewaterVolumesEndangered
        expr: min by (cluster, region) (tidewater_volumes_endangered) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volumes in {{ $labels.region }} cannot lose another disk. Restart no storage node there."
      - alert: TidewaterVolumesUnreadable
        expr: min by (cluster, region) (tidewater_volumes_unreadable) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volumes in {{ $labels.region }} have too few disks to be read there. Bring disks back, and wipe none."
      - alert: TidewaterSpansLost
        expr: max by (cluster, region) (tidewater_spans_lost) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.region }} has lost {{ $value }} spans of files. Bring disks back, wipe none, and run `tidewater check --contents`."
      - alert: TidewaterVolumesSuspect
        expr: max by (cluster, region) (tidewater_volumes_suspect) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volumes in {{ $labels.region }} may have lost files, and are still being checked. Wipe no disk."
      - alert: TidewaterScrubOverdue
        expr: max by (cluster, region) (tidewater_oldest_scrub_age_seconds / tidewater_scrub_period_seconds) > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Some blocks in {{ $labels.region }} have not been read for {{ $value | humanize }} scrub periods. Damage there would go unnoticed."
      - alert: TidewaterDiskFailed
        expr: tidewater_disks_failed > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} disks of {{ $labels.node }} have failed or hang."
      - alert: TidewaterDamageFound
        expr: increase(tidewater_blocks_damaged_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has found damaged blocks. They are mended, but its log names a disk that may be failing."
      - alert: TidewaterRepairFailing
        expr: increase(tidewater_repairs_failed_total[5m]) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} can get a block of a saved file from no region. Run `tidewater check --contents`."
      - alert: TidewaterDiskFilling
        expr: tidewater_disk_used_bytes / tidewater_disk_capacity_bytes > 0.85
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Disk {{ $labels.disk }} of {{ $labels.node }} is {{ $value | humanizePercentage }} full."
      - alert: TidewaterRegionFilling
        expr: max by (cluster, region) (predict_linear(tidewater_available_bytes[1h], 12 * 3600)) < 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "At this rate {{ $labels.region }} is full within 12 hours. Add disks, or remove files."

  # The bounds are on the slowest 1%. These waits are a server's, so a client's are longer still.
  - name: tidewater-waits
    rules:
      - record: method:tidewater_waits:rate5m
        expr: sum by (cluster, region, method, le) (rate(tidewater_wait_seconds_bucket[5m]))
      # A write from another region also waits for a round trip to the primary. Half a second covers any on Earth.
      - alert: TidewaterWaitsBeyondBound
        expr: |
          1 - (
               method:tidewater_waits:rate5m{method=~"(Noted)?Lookup(ByPath)?|StatDir", le="0.01"}
            or method:tidewater_waits:rate5m{method=~"List|ListByPath", le="0.02"}
            or method:tidewater_waits:rate5m{method="WriteBlock", le="0.1"}
            or method:tidewater_waits:rate5m{method="Mutate", le="0.05"} and on (cluster, region) tidewater_primary == 1
            or method:tidewater_waits:rate5m{method="Mutate", le="0.5"} and on (cluster, region) tidewater_primary == 0
          ) / ignoring (le) group_left () (method:tidewater_waits:rate5m{le="+Inf"} > 1) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.method }} calls in {{ $labels.region }} wait beyond their bound."
      - alert: TidewaterSheddingCalls
        expr: >
          sum by (cluster, node) (rate(tidewater_calls_shed_total[5m])) > 1
          or sum by (cluster, node) (rate(tidewater_port_calls_total{outcome="dropped"}[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is overloaded, and turns calls away."
