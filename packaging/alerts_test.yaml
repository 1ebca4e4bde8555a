# Run with: promtool test rules packaging/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a healthy cluster raises no alert, whatever an inactive controller reports
    interval: 1m
    input_series:
      - {series: 'epochvol_controller_active{instance="east"}', values: 1x30}
      - {series: 'epochvol_controller_active{instance="west"}', values: 0x30}
      - {series: 'epochvol_region_state{instance="east",region="north",state="failed"}', values: 0x30}
      - {series: 'epochvol_region_state{instance="west",region="north",state="failed"}', values: 1x30}
      - {series: 'epochvol_volumes{instance="east",protection="protected"}', values: 4000x30}
      - {series: 'epochvol_estimated_recovery_seconds{instance="east"}', values: 70x30}
      - {series: 'epochvol_estimated_recovery_seconds{instance="west"}', values: 300x30}
      - {series: 'epochvol_lag_seconds{instance="east-1"}', values: 0.1x30}
      - {series: 'epochvol_lag_breaches_total{instance="east-1"}', values: 3x30}
      - {series: 'epochvol_store_live_bytes{instance="east-1"}', values: 50x30}
      - {series: 'epochvol_store_usable_bytes{instance="east-1"}', values: 100x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'epochvol_controller_active{instance="east"}', values: 1x70}
      - {series: 'epochvol_region_state{instance="east",region="north",state="failed"}', values: 1x70}
      - {series: 'epochvol_region_state{instance="east",region="west",state="resyncing"}', values: 1x70}
      - {series: 'epochvol_volumes{instance="east",protection="exposed"}', values: 2x70}
      - {series: 'epochvol_volumes{instance="east",protection="degraded"}', values: 2x70}
      - {series: 'epochvol_blocked_groups{instance="east"}', values: 1x70}
      - {series: 'epochvol_estimated_recovery_seconds{instance="east"}', values: 100x70}
      - {series: 'epochvol_open_failovers{instance="east"}', values: 1x70}
      - {series: 'epochvol_displaced_volumes{instance="east"}', values: 1x70}
      - {series: 'epochvol_nodes{instance="east",state="down"}', values: 2x70}
      - {series: 'epochvol_unhealthy_nodes{instance="east",cause="disk_slow"}', values: 1x70}
      - {series: 'up{instance="north-1",job="epochvol-nodes"}', values: 0x70}
      - {series: 'epochvol_lag_seconds{instance="east-1"}', values: 3x70}
      - {series: 'epochvol_lag_breaches_total{instance="east-1"}', values: 0+1x70}
      - {series: 'epochvol_corrupt_blocks_total{instance="east-1"}', values: 0+1x70}
      - {series: 'epochvol_scrub_overdue{instance="east-1"}', values: 1x70}
      - {series: 'epochvol_saved_stores{instance="east-1"}', values: 1x70}
      - {series: 'epochvol_throttled_groups{instance="east-1"}', values: 1x70}
      - {series: 'epochvol_store_live_bytes{instance="east-1"}', values: 96x70}
      - {series: 'epochvol_store_usable_bytes{instance="east-1"}', values: 100x70}
    promql_expr_test:
      # Every rule except those of the tests below.
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 65m
        exp_samples: [{labels: "{}", value: 19}]

  - name: the loss of the quorum raises an alert
    interval: 1m
    input_series:
      - {series: 'epochvol_controller_active{instance="east"}', values: 1 1 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="EpochvolNoActiveController"}', value: 1}]

  - name: a certificate raises an alert 30 days before its expiry, and an authority 90 days before
    interval: 1m
    input_series:
      # Both times are 10 minutes beyond their thresholds.
      - {series: 'epochvol_certificate_expiry_timestamp_seconds{instance="east-1"}', values: 2592600x20}
      - {series: 'epochvol_authority_expiry_timestamp_seconds{instance="east-1"}', values: 7776600x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~".*Expiring"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertname=~".*Expiring",alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="EpochvolCertificateExpiring"}', value: 1}
          - {labels: '{alertname="EpochvolAuthorityExpiring"}', value: 1}

  - name: unusable certificate files raise an alert, unless their copy ends within 5 minutes
    interval: 1m
    input_series:
      - {series: 'epochvol_certificate_reload_failed{instance="east-1"}', values: 1x10}
      - {series: 'epochvol_certificate_reload_failed{instance="east-2"}', values: 1x3 0x7}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="EpochvolCertificateUnusable",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="east-1"}', value: 1}]

  - name: a report that stays open raises an alert for a day
    interval: 1m
    input_series:
      - {series: 'epochvol_controller_active{instance="east"}', values: 1x1500}
      - {series: 'epochvol_permanently_open_failovers{instance="east"}', values: 1x10 2x1490}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="EpochvolFailoverReportStaysOpen"}', value: 1}]
      - {expr: 'ALERTS', eval_time: 1460m, exp_samples: []}

  - name: an unknown number of full copies raises an alert if it lasts
    interval: 1m
    input_series:
      - {series: 'epochvol_controller_active{instance="east"}', values: 1x20}
      - {series: 'epochvol_volumes_by_full_copies{instance="east",full_copy_count="unknown"}', values: 3x1 0x7 3x10}
      - {series: 'epochvol_estimated_recovery_seconds{instance="east"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{alertname="EpochvolTooFewFullCopies"}', value: 1}]

  - name: one reachable full copy raises an alert, and two do not
    interval: 1m
    input_series:
      - {series: 'epochvol_controller_active{instance="east"}', values: 1x20}
      - {series: 'epochvol_volumes_by_full_copies{instance="east",full_copy_count="1"}', values: 0x9 3x10}
      - {series: 'epochvol_volumes_by_full_copies{instance="east",full_copy_count="2"}', values: 3x9 0x10}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{alertname="EpochvolTooFewFullCopies"}', value: 1}]
