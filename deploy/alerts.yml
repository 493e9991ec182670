# Prometheus alert rules for a scrape job named "ringtalk". See docs/operations.md.
groups:
  - name: ringtalk
    rules:
      - alert: RingtalkNoMajority
        expr: max(ringtalk_replicas_without_majority) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Replicas reach no majority, so groups may refuse the floor. `ringtalk status` names them.
      - alert: RingtalkAwaitsRestore
        expr: sum(ringtalk_ranges_awaiting_restore) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges are empty and accept no change. Run `ringtalk restore`."
      - alert: RingtalkRecoveryConflict
        expr: sum(ringtalk_recovery_conflicts) > 0
        labels: {severity: critical}
        annotations:
          summary: A recovery has replaced confirmed changes. `ringtalk status` names them.
      - alert: RingtalkMissedBursts
        expr: >-
          sum by (handset_site) (rate(ringtalk_handset_missed_bursts_total[5m]))
          / sum by (handset_site) (rate(ringtalk_handset_bursts_total[5m])) > 0.01
          and sum by (handset_site) (increase(ringtalk_handset_missed_bursts_total[5m])) > 20
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Handsets of site {{ $labels.handset_site }} miss over 1% of bursts.
      - alert: RingtalkSlowGrants
        expr: >-
          histogram_quantile(0.9, sum by (handset_site, le) (rate(ringtalk_handset_press_to_grant_seconds_bucket[5m])))
          > 0.6 and sum by (handset_site) (increase(ringtalk_handset_press_to_grant_seconds_count[5m])) > 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of the grants to handsets of site {{ $labels.handset_site }} take over 600 ms.
      - alert: RingtalkHighFrameDelay
        expr: >-
          histogram_quantile(0.9, sum by (handset_site, le) (rate(ringtalk_handset_frame_delay_seconds_bucket[5m])))
          > 0.35 and sum by (handset_site) (increase(ringtalk_handset_frame_delay_seconds_count[5m])) > 5000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Handsets of site {{ $labels.handset_site }} play over 10% of frames later than 350 ms.
      - alert: RingtalkDiskStalled
        expr: ringtalk_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is stalled or full.
      - alert: RingtalkStoreFailed
        expr: ringtalk_store_failed == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The {{ $labels.store }} store of {{ $labels.instance }} takes no writes. `ringtalk status` gives the reason.
      - alert: RingtalkServerDown
        expr: up{job="ringtalk"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.instance }} does not answer.
      - alert: RingtalkServerNotReady
        expr: ringtalk_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.instance }} is not ready. /readyz gives the reason.
      - alert: RingtalkUnderReplicated
        expr: sum(ringtalk_ranges_under_replicated) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges have fewer than three healthy replicas."
      - alert: RingtalkNearCapacity
        expr: avg_over_time(ringtalk_load_ratio[2m]) > 0.6
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.instance }} uses over 0.6 of its capacity, and refuses presses from 0.8. Add servers.
      - alert: RingtalkRefusingPresses
        expr: sum(increase(ringtalk_overload_refusals_total[2m])) > 10
        labels: {severity: critical}
        annotations:
          summary: Presses are refused for load. `ringtalk_load_ratio` names the servers. Add servers.
      - alert: RingtalkOverloaded
        expr: >-
          rate(ringtalk_drops_total{reason="overloaded"}[2m]) > 1 or rate(ringtalk_kernel_drops_total[2m]) > 1
          or rate(ringtalk_kernel_send_failures_total[2m]) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.instance }} drops datagrams. Check net.core.rmem_max and wmem_max, or add servers.
      - alert: RingtalkProtectedQueueDrops
        expr: increase(ringtalk_kernel_drops_total{queue=~"protected.*"}[2m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Server {{ $labels.instance }} drops renewals, emergencies or traffic from other servers.
      - alert: RingtalkPeersFlapping
        expr: rate(ringtalk_down_verdicts_total[2m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.instance }} repeatedly loses contact with other servers.
      - alert: RingtalkRecordingDiskFull
        expr: ringtalk_recording_disk_full > 0
        labels: {severity: warning}
        annotations:
          summary: Server {{ $labels.instance }} has no room for recordings. Add space or shorten the retention.
      - alert: RingtalkRecordingsAtRisk
        expr: rate(ringtalk_recording_store_failures_total[5m]) > 0 or rate(ringtalk_recording_disk_errors_total[5m]) > 0
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: Server {{ $labels.instance }} cannot store bursts in two sites, or its recordings' disk reports errors.
      - alert: RingtalkRecordingRepairPending
        expr: ringtalk_recording_repairs_pending > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Some recordings of {{ $labels.instance }} may have had no second copy for 30 minutes.
      - alert: RingtalkCertificateExpiring
        expr: >-
          ringtalk_certificate_expiry_timestamp_seconds - time() < 30 * 86400
          or ringtalk_tls_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate of {{ $labels.instance }} expires within 30 days. Run `ringtalk authority renew-server`.
      - alert: RingtalkAlarmNotShown
        expr: max(ringtalk_alarms_unshown) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No console has shown {{ $value }} emergency alarms. Run `ringtalk alarm list`."
      - alert: RingtalkAlarmsNotResolved
        expr: max(ringtalk_alarms_unresolved) > 100
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Every server keeps {{ $value }} acknowledged alarms until they are resolved. Run `ringtalk alarm list --unresolved`."
      - alert: RingtalkAlarmNotAcknowledged
        expr: time() - min(ringtalk_alarm_oldest_open_timestamp_seconds > 0) > 120
        labels: {severity: critical}
        annotations:
          summary: An emergency alarm has been unacknowledged for two minutes. Run `ringtalk alarm list`.
