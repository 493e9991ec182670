# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
# In each test north exceeds the threshold, south is below it, and west has too few samples.
tests:
  - interval: 1m
    input_series:
      - series: ringtalk_handset_bursts_total{handset_site="north"}
        values: 0+1000x15
      - series: ringtalk_handset_bursts_total{handset_site="south"}
        values: 0+1000x15
      - series: ringtalk_handset_bursts_total{handset_site="west"}
        values: 0+2x15
      - series: ringtalk_handset_missed_bursts_total{handset_site="north"}
        values: 0+11x15
      - series: ringtalk_handset_missed_bursts_total{handset_site="south"}
        values: 0+9x15
      - series: ringtalk_handset_missed_bursts_total{handset_site="west"}
        values: 0+2x15
    alert_rule_test:
      - eval_time: 15m
        alertname: RingtalkMissedBursts
        exp_alerts:
          - exp_labels: {severity: critical, handset_site: north}
            exp_annotations:
              summary: Handsets of site north miss over 1% of bursts.
  - interval: 1m
    input_series:
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="north",le="0.6"}
        values: 0+89x15
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="south",le="0.6"}
        values: 0+91x15
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="west",le="0.6"}
        values: 0+0x15
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="north",le="1"}
        values: 0+100x15
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="south",le="1"}
        values: 0+100x15
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="west",le="1"}
        values: 0+2x15
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="north",le="+Inf"}
        values: 0+100x15
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="south",le="+Inf"}
        values: 0+100x15
      - series: ringtalk_handset_press_to_grant_seconds_bucket{handset_site="west",le="+Inf"}
        values: 0+2x15
      - series: ringtalk_handset_press_to_grant_seconds_count{handset_site="north"}
        values: 0+100x15
      - series: ringtalk_handset_press_to_grant_seconds_count{handset_site="south"}
        values: 0+100x15
      - series: ringtalk_handset_press_to_grant_seconds_count{handset_site="west"}
        values: 0+2x15
    alert_rule_test:
      - eval_time: 15m
        alertname: RingtalkSlowGrants
        exp_alerts:
          - exp_labels: {severity: warning, handset_site: north}
            exp_annotations:
              summary: Over 10% of the grants to handsets of site north take over 600 ms.
  - interval: 1m
    input_series:
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="north",le="0.35"}
        values: 0+8900x15
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="south",le="0.35"}
        values: 0+9100x15
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="west",le="0.35"}
        values: 0+0x15
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="north",le="0.4"}
        values: 0+10000x15
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="south",le="0.4"}
        values: 0+10000x15
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="west",le="0.4"}
        values: 0+2x15
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="north",le="+Inf"}
        values: 0+10000x15
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="south",le="+Inf"}
        values: 0+10000x15
      - series: ringtalk_handset_frame_delay_seconds_bucket{handset_site="west",le="+Inf"}
        values: 0+2x15
      - series: ringtalk_handset_frame_delay_seconds_count{handset_site="north"}
        values: 0+10000x15
      - series: ringtalk_handset_frame_delay_seconds_count{handset_site="south"}
        values: 0+10000x15
      - series: ringtalk_handset_frame_delay_seconds_count{handset_site="west"}
        values: 0+2x15
    alert_rule_test:
      - eval_time: 15m
        alertname: RingtalkHighFrameDelay
        exp_alerts:
          - exp_labels: {severity: warning, handset_site: north}
            exp_annotations:
              summary: Handsets of site north play over 10% of frames later than 350 ms.
  - interval: 1m
    input_series:
      - series: ringtalk_ranges_awaiting_restore{instance="north-1"}
        values: 3x15
      - series: ringtalk_recovery_conflicts{instance="north-1"}
        values: 0x5 2x10
    alert_rule_test:
      - eval_time: 4m
        alertname: RingtalkRecoveryConflict
      - eval_time: 6m
        alertname: RingtalkRecoveryConflict
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: A recovery has replaced confirmed changes. `ringtalk status` names them.
      - eval_time: 6m
        alertname: RingtalkAwaitsRestore
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 3 ranges are empty and accept no change. Run `ringtalk restore`.
