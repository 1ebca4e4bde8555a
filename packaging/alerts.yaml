# Prometheus alert rules. Scrape every node and controller of one cluster with a job name that starts with "epochvol".
groups:
  - name: epochvol-nodes
    rules:
      - alert: EpochvolLossWindowBreached
        expr: increase(epochvol_lag_breaches_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Lag exceeded the 5 s loss window on {{ $labels.instance }}."
      - alert: EpochvolLagHigh
        expr: epochvol_lag_seconds > 2.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Lag on {{ $labels.instance }} is over half of the 5 s loss window; check the links in `epochvol status`."
      - alert: EpochvolWritersThrottled
        expr: epochvol_throttled_groups > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} delays writes, because they exceed what replication carries."
      - alert: EpochvolStoreFilling
        expr: epochvol_store_live_bytes / epochvol_store_usable_bytes > 0.86
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} is over 86% full."
      - alert: EpochvolStoreAlmostFull
        expr: epochvol_store_live_bytes / epochvol_store_usable_bytes > 0.9
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store of {{ $labels.instance }} is over 90% full; add a node, or delete volumes or snapshots."
      - alert: EpochvolCorruptBlocks
        expr: increase(epochvol_corrupt_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} read blocks that failed their checksum; check its disk."
      - alert: EpochvolSavedStore
        expr: epochvol_saved_stores > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps a corrupt store, which can reduce its capacity; once every volume is protected, delete it and restart the node."
      - alert: EpochvolScrubOverdue
        expr: epochvol_scrub_overdue > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not read all its data within scrub_period; check its disk's load."
      - alert: EpochvolUnrepairedBlocks
        expr: increase(epochvol_unrepaired_blocks_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found no good copy of a corrupt block; its log names the volume and the offset."

  # Only the active controller observes the cluster. Aggregation keeps an alert pending across an election.
  - name: epochvol-cluster
    rules:
      - alert: EpochvolNoActiveController
        expr: absent(epochvol_controller_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is active. I/O continues, but nothing can fail over; see `epochvol status`."
      - alert: EpochvolRegionFailed
        expr: max by (region) (epochvol_region_state{state="failed"} and on (instance) epochvol_controller_active == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "Region {{ $labels.region }} has failed; see `epochvol failover list`."
      - alert: EpochvolRegionResyncingSlowly
        expr: max by (region) (epochvol_region_state{state="resyncing"} and on (instance) epochvol_controller_active == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Region {{ $labels.region }} has been resynchronizing for an hour."
      - alert: EpochvolRecoveryBlocked
        expr: max(epochvol_blocked_groups and on (instance) epochvol_controller_active == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A recovery or a move cannot proceed; `epochvol volume show` gives the reason."
      - alert: EpochvolRecoveryEstimateHigh
        expr: max(epochvol_estimated_recovery_seconds and on (instance) epochvol_controller_active == 1) > 90
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A standby is so far behind its witness that a failover could exceed two minutes; see `estimated_recovery_seconds` in `epochvol volume list --json`."
      - alert: EpochvolVolumesUnprotected
        expr: max by (protection) (epochvol_volumes{protection=~"exposed|unknown"} and on (instance) epochvol_controller_active == 1) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Volumes are {{ $labels.protection }}: they may not recover from the loss of their owner's region."
      - alert: EpochvolTooFewFullCopies
        expr: max(epochvol_volumes_by_full_copies{full_copy_count=~"0|1|unknown"} and on (instance) epochvol_controller_active == 1) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Volumes have fewer than two reachable full copies, or an unknown number; see `full_copy_count` in `epochvol volume list --json`."
      - alert: EpochvolVolumesDegraded
        expr: max(epochvol_volumes{protection="degraded"} and on (instance) epochvol_controller_active == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Volumes depend on a remote replica that is down or far behind."
      - alert: EpochvolFailoverReportOpen
        expr: max(epochvol_open_failovers and on (instance) epochvol_controller_active == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "A failover may have lost writes that are not yet itemized; see `epochvol failover list`."
      - alert: EpochvolFailoverReportStaysOpen
        # No command closes such a report, so the alert ends after a day.
        expr: >-
          max(epochvol_permanently_open_failovers and on (instance) epochvol_controller_active == 1) >
          min_over_time(max(epochvol_permanently_open_failovers and on (instance) epochvol_controller_active == 1)[1d:1m])
        labels: {severity: warning}
        annotations:
          summary: "A failover may have lost writes that no node can list; see `epochvol failover list`."
      - alert: EpochvolVolumesDisplaced
        expr: max(epochvol_displaced_volumes and on (instance) epochvol_controller_active == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "Volumes are served from another region after a node failure; see `epochvol status`."
      - alert: EpochvolNodesDown
        expr: max(epochvol_nodes{state="down"} and on (instance) epochvol_controller_active == 1) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Storage nodes are down; see `epochvol node list`."
      - alert: EpochvolNodesUnhealthy
        expr: max by (cause) (epochvol_unhealthy_nodes{cause!="silent"} and on (instance) epochvol_controller_active == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Storage nodes are not healthy ({{ $labels.cause }}); see `epochvol node list`."
      - alert: EpochvolProcessUnreachable
        expr: up{job=~"epochvol.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
      - alert: EpochvolCertificateExpiring
        expr: epochvol_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days; run `epochvol certificate renew`."
      - alert: EpochvolCertificateUnusable
        expr: epochvol_certificate_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load its certificate files, and would not start again; `epochvol status` has the cause."
      - alert: EpochvolAuthorityExpiring
        expr: min(epochvol_authority_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate authority expires within 90 days; see `epochvol certificate rotate-authority`."
