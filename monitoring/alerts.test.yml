# For `promtool test rules`. Each test sets a bad case beside one that is nearly bad, and names all that must fire.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: nodes
    interval: 30s
    input_series:
      - { series: 'up{job="tidewater", instance="dead"}', values: "0x40" }
      - { series: 'up{job="tidewater", instance="rebooted"}', values: "1x37 0 0 0" }
      - { series: 'up{job="other", instance="foreign"}', values: "0x40" }
      - { series: 'tidewater_healthy{node="sick"}', values: "0x40" }
      - { series: 'tidewater_healthy{node="well"}', values: "1x40" }
      - { series: 'tidewater_uptime_seconds{node="flapping"}', values: "0+30x9 0+30x9 0+30x9 0+30x10" }
      - { series: 'tidewater_uptime_seconds{node="upgraded"}', values: "0+30x19 0+30x20" }
      - { series: 'tidewater_clock_offset_seconds{node="slow"}', values: "-3x40" }
      - { series: 'tidewater_clock_offset_seconds{node="close"}', values: "0.4x40" }
      - { series: 'tidewater_credential_remaining_seconds{role="host"}', values: "86400x40" }
      - { series: 'tidewater_credential_remaining_seconds{role="admin"}', values: "2000000x40" }
    promql_expr_test:
      - expr: &firing count without (alertstate, severity, job, le) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="TidewaterNodeDown", instance="dead"}' }
          - { value: 1, labels: '{alertname="TidewaterNodeUnhealthy", node="sick"}' }
          - { value: 1, labels: '{alertname="TidewaterNodeKeepsRestarting", node="flapping"}' }
          - { value: 1, labels: '{alertname="TidewaterClocksApart", node="slow"}' }
          - { value: 1, labels: '{alertname="TidewaterCredentialExpiring", role="host"}' }

  - name: sets that are whole, have an unproven voter, have lost two of five, and are all gone
    interval: 30s
    input_series:
      - { series: 'tidewater_set_members{node="a", region="east", of_region="east", set="0"}', values: "3x8" }
      - { series: 'tidewater_set_members{node="a", region="east", of_region="east", set="1"}', values: "3x8" }
      - { series: 'tidewater_set_members{node="a", region="east", of_region="west", set="0"}', values: "5x8" }
      - { series: 'tidewater_set_members{node="a", region="east", of_region="north", set="0"}', values: "3x8" }
      - { series: 'tidewater_in_set{node="a", region="east", set="0"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="a"}', values: "1x8" }
      - { series: 'tidewater_in_set{node="b", region="east", set="0"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="b"}', values: "1x8" }
      - { series: 'tidewater_in_set{node="c", region="east", set="0"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="c"}', values: "1x8" }
      - { series: 'tidewater_in_set{node="d", region="east", set="1"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="d"}', values: "1x8" }
      - { series: 'tidewater_in_set{node="e", region="east", set="1"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="e"}', values: "1x8" }
      - { series: 'tidewater_in_set{node="f", region="east", set="1"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="f"}', values: "0x8" }
      - { series: 'tidewater_in_set{node="g", region="west", set="0"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="g"}', values: "1x8" }
      - { series: 'tidewater_in_set{node="h", region="west", set="0"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="h"}', values: "1x8" }
      - { series: 'tidewater_in_set{node="i", region="west", set="0"}', values: "1x8" }
      - { series: 'tidewater_healthy{node="i"}', values: "1x8" }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { value: 1, labels: '{alertname="TidewaterSetNearMajority", region="east", set="1"}' }
          - { value: 1, labels: '{alertname="TidewaterSetNearMajority", region="west", set="0"}' }
          - { value: 1, labels: '{alertname="TidewaterSetLostMajority", region="north", set="0"}' }

  - name: voters, intents and regions
    interval: 30s
    input_series:
      - { series: 'tidewater_primary{node="voter"}', values: "1x40" }
      - { series: 'tidewater_primary{node="learner"}', values: "0x40" }
      - { series: 'tidewater_replicas_unproven{node="voter"}', values: "7x40" }
      - { series: 'tidewater_replicas_unproven{node="learner"}', values: "7x40" }
      - { series: 'tidewater_oldest_intent_age_seconds{node="stuck"}', values: "0+30x40" }
      - { series: 'tidewater_oldest_intent_age_seconds{node="busy"}', values: "0.8x40" }
      - { series: 'tidewater_tide_mark_seconds{node="still"}', values: "0+30x30 900x9" }
      - { series: 'tidewater_tide_mark_seconds{node="moving"}', values: "0+30x40" }
      - { series: 'tidewater_region_lag_seconds{node="a", of_region="west"}', values: "9x40" }
      - { series: 'tidewater_region_lag_seconds{node="a", of_region="north"}', values: "0.3x40" }
      - { series: 'tidewater_region_lag_seconds{node="cut-off", of_region="north"}', values: "9x40" }
      - { series: 'tidewater_backlog_bytes{node="a", of_region="east"}', values: "0x40" }
      - { series: 'tidewater_backlog_bytes{node="a", of_region="west"}', values: "5000x40" }
      - { series: 'tidewater_backlog_bytes{node="a", of_region="north"}', values: "70000000000-1000x40" }
      - { series: 'tidewater_backlog_bytes{node="b", of_region="north"}', values: "70000000000-1000x40" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="TidewaterVoterUnproven", node="voter"}' }
          - { value: 1, labels: '{alertname="TidewaterIntentStuck", node="stuck"}' }
          - { value: 1, labels: '{alertname="TidewaterMarkStuck", node="still"}' }
          - { value: 1, labels: '{alertname="TidewaterRegionLagging", of_region="west"}' }
          - { value: 1, labels: '{alertname="TidewaterBacklogStuck", of_region="west"}' }
          - { value: 1, labels: '{alertname="TidewaterBacklogLarge", of_region="north"}' }

  - name: storage
    interval: 30s
    input_series:
      - { series: 'tidewater_volumes_degraded{region="east"}', values: "4x80" }
      - { series: 'tidewater_volumes_degraded{region="west"}', values: "0x60 4x19" }
      - { series: 'tidewater_volumes_endangered{region="east"}', values: "2x80" }
      - { series: 'tidewater_volumes_endangered{region="west", node="a"}', values: "0x80" }
      - { series: 'tidewater_volumes_endangered{region="west", node="cut-off"}', values: "9x80" }
      - { series: 'tidewater_volumes_unreadable{region="east"}', values: "1x80" }
      - { series: 'tidewater_volumes_unreadable{region="west"}', values: "0x80" }
      - { series: 'tidewater_spans_lost{region="east"}', values: "2x80" }
      - { series: 'tidewater_spans_lost{region="west"}', values: "0x80" }
      - { series: 'tidewater_volumes_suspect{region="east"}', values: "3x80" }
      - { series: 'tidewater_volumes_suspect{region="west"}', values: "0x75 3x4" }
      - { series: 'tidewater_oldest_scrub_age_seconds{region="east"}', values: "201x80" }
      - { series: 'tidewater_oldest_scrub_age_seconds{region="west"}', values: "199x80" }
      - { series: 'tidewater_scrub_period_seconds{region="east"}', values: "100x80" }
      - { series: 'tidewater_scrub_period_seconds{region="west"}', values: "100x80" }
      - { series: 'tidewater_disks_failed{node="bad"}', values: "1x80" }
      - { series: 'tidewater_disks_failed{node="good"}', values: "0x80" }
      - { series: 'tidewater_blocks_damaged_total{node="bad"}', values: "0x40 1x39" }
      - { series: 'tidewater_blocks_damaged_total{node="good"}', values: "3x80" }
      - { series: 'tidewater_repairs_failed_total{node="bad"}', values: "0+1x80" }
      - { series: 'tidewater_repairs_failed_total{node="good"}', values: "0x75 1x4" }
      - { series: 'tidewater_disk_capacity_bytes{disk="full"}', values: "100x80" }
      - { series: 'tidewater_disk_used_bytes{disk="full"}', values: "86x80" }
      - { series: 'tidewater_disk_capacity_bytes{disk="roomy"}', values: "100x80" }
      - { series: 'tidewater_disk_used_bytes{disk="roomy"}', values: "84x80" }
      - { series: 'tidewater_available_bytes{region="east"}', values: "10000-10x80" }
      - { series: 'tidewater_available_bytes{region="west"}', values: "10000-1x80" }
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - { value: 1, labels: '{alertname="TidewaterVolumesDegraded", region="east"}' }
          - { value: 1, labels: '{alertname="TidewaterVolumesEndangered", region="east"}' }
          - { value: 1, labels: '{alertname="TidewaterVolumesUnreadable", region="east"}' }
          - { value: 1, labels: '{alertname="TidewaterSpansLost", region="east"}' }
          - { value: 1, labels: '{alertname="TidewaterVolumesSuspect", region="east"}' }
          - { value: 1, labels: '{alertname="TidewaterScrubOverdue", region="east"}' }
          - { value: 1, labels: '{alertname="TidewaterDiskFailed", node="bad"}' }
          - { value: 1, labels: '{alertname="TidewaterDamageFound", node="bad"}' }
          - { value: 1, labels: '{alertname="TidewaterRepairFailing", node="bad"}' }
          - { value: 1, labels: '{alertname="TidewaterDiskFilling", disk="full"}' }
          - { value: 1, labels: '{alertname="TidewaterRegionFilling", region="east"}' }

  - name: waits, where 2% are late or 0.5%, and where only another region's writes may take 100 ms
    interval: 30s
    input_series:
      - { series: 'tidewater_primary{region="east"}', values: "1x40" }
      - { series: 'tidewater_primary{region="west"}', values: "0x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="east", method="Lookup", le="0.01"}', values: "0+980x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="east", method="Lookup", le="+Inf"}', values: "0+1000x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="east", method="List", le="0.01"}', values: "0+500x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="east", method="List", le="0.02"}', values: "0+995x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="east", method="List", le="+Inf"}', values: "0+1000x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="east", method="Mutate", le="0.05"}', values: "0+0x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="east", method="Mutate", le="0.5"}', values: "0+1000x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="east", method="Mutate", le="+Inf"}', values: "0+1000x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="west", method="Mutate", le="0.05"}', values: "0+0x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="west", method="Mutate", le="0.5"}', values: "0+1000x40" }
      - { series: 'tidewater_wait_seconds_bucket{region="west", method="Mutate", le="+Inf"}', values: "0+1000x40" }
      - { series: 'tidewater_calls_shed_total{node="swamped"}', values: "0+600x40" }
      - { series: 'tidewater_calls_shed_total{node="calm"}', values: "0+1x40" }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { value: 1, labels: '{alertname="TidewaterWaitsBeyondBound", region="east", method="Lookup"}' }
          - { value: 1, labels: '{alertname="TidewaterWaitsBeyondBound", region="east", method="Mutate"}' }
          - { value: 1, labels: '{alertname="TidewaterSheddingCalls", node="swamped"}' }
