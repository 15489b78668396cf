# Alert rules for a network with the production profile. docs/operations/recovery.md has the remedies.
groups:
  - name: zinvault-node
    rules:
      - alert: ZinvaultNodeDown
        expr: up{job="zinvault-node"} == 0 unless last_over_time(zinvault_operator_maintenance[2h]) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The node does not answer. Without a maintenance, it loses its copies after about five minutes."
      - alert: ZinvaultMaintenanceOverrun
        expr: up{job="zinvault-node"} == 0 and last_over_time(zinvault_operator_maintenance[2h]) == 1
        for: 100m
        labels: { severity: warning }
        annotations:
          summary: "The node has been down for 100 minutes, and a maintenance lasts at most two hours."
      - alert: ZinvaultNodeNotSynced
        expr: zinvault_synced == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The node is catching up or has a fault. See unsynced_reason in /v1/status."
      - alert: ZinvaultNodeHasNoPeers
        expr: zinvault_peers == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The node reaches no peer. Check the firewall and p2p.bootstrap."
      - alert: ZinvaultFinalityStalled
        expr: changes(zinvault_finalized_height[5m]) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No block has become final for minutes. See pause_reason in /v1/status."
      - alert: ZinvaultReleaseOutdated
        expr: zinvault_release_outdated == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The network is about to start a protocol version that this release lacks."
      - alert: ZinvaultOperatorSuspended
        expr: zinvault_operator_suspended == 1 and zinvault_operator_maintenance == 0
        labels: { severity: critical }
        annotations:
          summary: "None of the operator's copies counts, and they are being replaced."
      - alert: ZinvaultOperatorLostCopies
        expr: zinvault_operator_stored_bytes < 0.9 * max_over_time(zinvault_operator_stored_bytes[1h])
        labels: { severity: warning }
        annotations:
          summary: "The operator holds a tenth less than within the last hour."
      - alert: ZinvaultOperatorGetsNoWork
        expr: zinvault_operator_idle{reason!~"maintenance|ahead_of_share|leaving|stalls"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The operator gets no new volumes: {{ $labels.reason }}. See `zinvault operator status`."
      - alert: ZinvaultAuditOverdue
        expr: zinvault_operator_overdue_audits > 0 and zinvault_operator_maintenance == 0
        labels: { severity: critical }
        annotations:
          summary: "A copy has missed an audit, and is replaced unless the node answers now."
      - alert: ZinvaultPayReduced
        expr: zinvault_operator_pay_ppm < 1e6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Audits show missing data, which reduces pay and weight."
      - alert: ZinvaultDiskFault
        expr: zinvault_disk_fault == 1 or zinvault_replica_disk_fault == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A disk cannot be written or hangs. The label disk is its index in storage.disks."
      - alert: ZinvaultDiskSlow
        expr: zinvault_disk_sync_milliseconds > 300 or zinvault_replica_disk_sync_milliseconds > 300
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A disk takes {{ $value }} ms for a sync."
      - alert: ZinvaultDiskNearlyFull
        expr: zinvault_free_disk_bytes < 5e9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Under 5 GB are left for copies and uploads."
      - alert: ZinvaultCopiesDamaged
        expr: zinvault_damaged_volumes > 0 or zinvault_unusable_volumes > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Some copies are damaged and not healed. The disk may be failing."
      - alert: ZinvaultVolumesShortOfCopies
        expr: zinvault_volumes_short_of_copies > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The network has not repaired some volumes within 15 minutes."
      - alert: ZinvaultArchiveNearLimit
        expr: zinvault_archive_near_limit == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The network is near the size that it can repair in time, and needs more operators or sealing rate."
      - alert: ZinvaultNodeOverloaded
        expr: rate(zinvault_engine_queue_seconds_sum[5m]) > 0.25 * rate(zinvault_engine_queue_seconds_count[5m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Blocks and votes wait for the CPU."
  - name: zinvault-gateway
    rules:
      - alert: ZinvaultGatewayDown
        expr: up{job="zinvault-gateway"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The gateway does not answer."
      - alert: ZinvaultGatewayNotReady
        expr: zinvault_gateway_ready == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The gateway reaches no node, or is stopping."
      - alert: ZinvaultReceiptsPaused
        expr: zinvault_gateway_paused == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The network issues no receipts. See pause_reason in /v1/status."
      - alert: ZinvaultReceiptsSlow
        expr: histogram_quantile(0.99, rate(zinvault_gateway_receipt_wait_seconds_bucket[10m])) > 10
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One upload in a hundred waits {{ $value | humanize }} s or more for its receipt."
      - alert: ZinvaultUploadsFail
        expr: increase(zinvault_gateway_uploads_total{result="failed"}[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Accepted uploads have ended without a receipt."
      - alert: ZinvaultGatewayErrors
        expr: >-
          sum without (api, operation, status) (rate(zinvault_gateway_requests_total{status=~"5.."}[5m]))
          > 0.05 * sum without (api, operation, status) (rate(zinvault_gateway_requests_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 5% of the requests fail with a server error."
      - alert: ZinvaultSpoolNearlyFull
        expr: >-
          zinvault_gateway_spool_bytes > 0.8 * zinvault_gateway_max_spool_bytes
          or zinvault_gateway_pending_uploads > 0.8 * zinvault_gateway_max_pending_uploads
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The gateway is about to refuse uploads."
      - alert: ZinvaultBalanceRunsOut
        expr: predict_linear(zinvault_gateway_account_balance[1d], 7 * 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Account {{ $labels.account_id }} runs out of credits within a week. This metric needs private_listen."
      - alert: ZinvaultFilesExpire
        expr: zinvault_gateway_expiry_warning == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Some files need renewal. See `zinvault expiries`."
