# For `promtool test rules`: each alert fires for an ailing node, and not for one that is well, or only briefly unwell.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="trellis", instance="ailing"}', values: 0x30 }
      - { series: 'up{job="trellis", instance="well"}', values: 1 0 1x28 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisDown", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_slot_open_seconds{job="trellis", instance="ailing"}', values: 0+60x30 }
      - { series: 'trellis_serving{job="trellis", instance="ailing"}', values: 1x30 }
      - { series: 'trellis_slot_open_seconds{job="trellis", instance="well"}', values: 2x30 }
      - { series: 'trellis_serving{job="trellis", instance="well"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisStalled", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_serving{job="trellis", instance="ailing"}', values: 0x30 }
      - { series: 'trellis_serving{job="trellis", instance="well"}', values: 1x15 0x14 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisNotServing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_amnesia{job="trellis", instance="ailing"}', values: 1x30 }
      - { series: 'trellis_amnesia{job="trellis", instance="well"}', values: 1 0x29 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisAmnesia", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_confirm_seconds_bucket{le="4", job="trellis", instance="ailing"}', values: 0+90x30 }
      - { series: 'trellis_confirm_seconds_bucket{le="8", job="trellis", instance="ailing"}', values: 0+100x30 }
      - { series: 'trellis_confirm_seconds_bucket{le="+Inf", job="trellis", instance="ailing"}', values: 0+100x30 }
      - { series: 'trellis_confirm_seconds_bucket{le="4", job="trellis", instance="well"}', values: 0+100x30 }
      - { series: 'trellis_confirm_seconds_bucket{le="+Inf", job="trellis", instance="well"}', values: 0+100x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisSlowConfirmations", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_present_validators{job="trellis", instance="ailing"}', values: 14x5 12x25 }
      - { series: 'trellis_present_validators{job="trellis", instance="well"}', values: 14x5 13x25 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisValidatorsMissing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_slow_disk{job="trellis", instance="hung"}', values: 1x30 }
      - { series: 'trellis_slow_disk{job="trellis", instance="well"}', values: 0x30 }
      - { series: 'trellis_sync_seconds_sum{job="trellis", instance="ailing"}', values: 0+10x30 }
      - { series: 'trellis_sync_seconds_count{job="trellis", instance="ailing"}', values: 0+100x30 }
      - { series: 'trellis_sync_seconds_count{job="trellis", instance="stalling"}', values: 0+200x30 }
      - { series: 'trellis_sync_seconds_bucket{le="1.6384", job="trellis", instance="stalling"}', values: 0+199x30 }
      - { series: 'trellis_sync_seconds_bucket{le="1.6384", job="trellis", instance="well"}', values: 0+100x30 }
      - { series: 'trellis_sync_seconds_sum{job="trellis", instance="well"}', values: 0+1x30 }
      - { series: 'trellis_sync_seconds_count{job="trellis", instance="well"}', values: 0+100x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisSlowDisk", alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{instance="ailing"}', value: 1 }
          - { labels: '{instance="hung"}', value: 1 }
          - { labels: '{instance="stalling"}', value: 1 }

  - interval: 1m
    input_series:
      - { series: 'trellis_turn_seconds_bucket{le="0.4", job="trellis", instance="ailing"}', values: 0+90x30 }
      - { series: 'trellis_turn_seconds_bucket{le="1.6", job="trellis", instance="ailing"}', values: 0+100x30 }
      - { series: 'trellis_turn_seconds_bucket{le="+Inf", job="trellis", instance="ailing"}', values: 0+100x30 }
      - { series: 'trellis_turn_seconds_bucket{le="0.4", job="trellis", instance="well"}', values: 0+100x30 }
      - { series: 'trellis_turn_seconds_bucket{le="+Inf", job="trellis", instance="well"}', values: 0+100x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisSlowTurns", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_dropped_messages_total{job="trellis", instance="ailing"}', values: 0+5x30 }
      - { series: 'trellis_dropped_messages_total{job="trellis", instance="well"}', values: 7x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisDroppingMessages", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_passed_over_peers{job="trellis", instance="ailing"}', values: 1x30 }
      - { series: 'trellis_passed_over_peers{job="trellis", instance="well"}', values: 0x25 1x4 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisPassingOverPeers", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_wrong_clocks{job="trellis", instance="ailing"}', values: 1x30 }
      - { series: 'trellis_wrong_clocks{job="trellis", instance="well"}', values: 0x24 1x4 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisWrongClock", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_disk_free_bytes{job="trellis", instance="ailing"}', values: 1000-10x30 }
      - { series: 'trellis_disk_free_bytes{job="trellis", instance="well"}', values: 1000-1x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisDiskFilling", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_folder_bytes{job="trellis", instance="ailing"}', values: 11x30 }
      - { series: 'trellis_folder_budget_bytes{job="trellis", instance="ailing"}', values: 10x30 }
      - { series: 'trellis_folder_bytes{job="trellis", instance="well"}', values: 11x30 }
      - { series: 'trellis_folder_budget_bytes{job="trellis", instance="well"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisOverBudget", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_folder_needed_bytes{job="trellis", instance="ailing"}', values: 8000x400 }
      - { series: 'trellis_folder_budget_bytes{job="trellis", instance="ailing"}', values: 10000x400 }
      - { series: 'trellis_folder_needed_bytes{job="trellis", instance="growing"}', values: 1000+1x400 }
      - { series: 'trellis_folder_budget_bytes{job="trellis", instance="growing"}', values: 10000x400 }
      - { series: 'trellis_folder_needed_bytes{job="trellis", instance="well"}', values: 7000x400 }
      - { series: 'trellis_folder_budget_bytes{job="trellis", instance="well"}', values: 10000x400 }
      - { series: 'trellis_folder_needed_bytes{job="trellis", instance="unbounded"}', values: 8000x400 }
      - { series: 'trellis_folder_budget_bytes{job="trellis", instance="unbounded"}', values: 0x400 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisBudgetRunningOut", alertstate="firing"})
        eval_time: 390m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }, { labels: '{instance="growing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_archive_failures_total{job="trellis", instance="ailing"}', values: 0+1x30 }
      - { series: 'trellis_archive_failures_total{job="trellis", instance="well"}', values: 0x20 1x9 }
      - { series: 'trellis_archive_failures_total{job="trellis", instance="seldom"}', values: 1x9 2x9 3x9 }
      - { series: 'trellis_archive_failing{job="trellis", instance="seldom"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisArchiveFailing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }, { labels: '{instance="seldom"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_snapshot_age_ledgers{job="trellis", instance="ailing"}', values: 30000+900x30 }
      - { series: 'trellis_snapshot_age_ledgers{job="trellis", instance="well"}', values: 8000x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisNoSnapshots", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_skipped_ledgers{job="trellis", instance="ailing"}', values: 500x30 }
      - { series: 'trellis_skipped_ledgers{job="trellis", instance="well"}', values: 500-10x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisHistoryNotComing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_relayed_validators{job="trellis", instance="cut"}', values: 2x30 }
      - { series: 'trellis_relayed_validators{job="trellis", instance="well"}', values: 0x30 }
      - { series: 'trellis_summaries_sent_total{job="trellis", instance="ailing"}', values: 0+180x30 }
      - { series: 'trellis_summaries_sent_total{job="trellis", instance="well"}', values: 0+60x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisBrokenLinks", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }, { labels: '{instance="cut"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_ledgers_fetched_total{job="trellis", instance="ailing"}', values: 0+300x30 }
      - { series: 'trellis_ledgers_agreed_total{job="trellis", instance="ailing"}', values: 0x30 }
      - { series: 'trellis_serving{job="trellis", instance="ailing"}', values: 1x30 }
      - { series: 'trellis_ledgers_fetched_total{job="trellis", instance="well"}', values: 0+5x30 }
      - { series: 'trellis_ledgers_agreed_total{job="trellis", instance="well"}', values: 0+300x30 }
      - { series: 'trellis_serving{job="trellis", instance="well"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisTrailing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_certificate_expiry_timestamp_seconds{job="trellis", instance="ailing"}', values: 1000000x30 }
      - { series: 'trellis_certificate_expiry_timestamp_seconds{job="trellis", instance="well"}', values: 9000000x30 }
      - { series: 'trellis_certificate_expiry_timestamp_seconds{job="trellis", instance="without TLS"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisCertificateExpiring", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]
