groups:
  - name: trellis
    rules:
      - alert: TrellisDown
        expr: up{job="trellis"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The node does not answer. Start it again; that is always safe."

      - alert: TrellisStalled
        expr: trellis_slot_open_seconds > 15 and trellis_serving == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No ledger is closing. `trellis status` says whom the node is waiting for."

      - alert: TrellisNotServing
        expr: trellis_serving == 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The node has been starting or catching up for ten minutes. See `trellis status`."

      - alert: TrellisAmnesia
        expr: trellis_amnesia == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The validator may have forgotten its votes, and is still silent. See \"A lost disk\" in the operator's guide."

      - alert: TrellisSlowConfirmations
        expr: histogram_quantile(0.99, rate(trellis_confirm_seconds_bucket[5m])) > 5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "One payment in a hundred waits more than five seconds at this node."

      - alert: TrellisValidatorsMissing
        expr: trellis_present_validators < 0.9 * max_over_time(trellis_present_validators[1d])
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Over a tenth of the validators are absent. `trellis status` shows which, and what margin is left."

      - alert: TrellisSlowTurns
        expr: histogram_quantile(0.99, rate(trellis_turn_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The node is short of processor time, or its disk is slow to read."

      - alert: TrellisSlowDisk
        expr: >-
          avg_over_time(trellis_slow_disk[5m]) > 0.1
          or rate(trellis_sync_seconds_sum[5m]) / rate(trellis_sync_seconds_count[5m]) > 0.05
          or increase(trellis_sync_seconds_count[5m]) - ignoring (le) increase(trellis_sync_seconds_bucket{le=~"1[.]6.*"}[5m]) > 3
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The node's syncs take over 50 ms on average, or keep stalling for seconds. Check its disk."

      - alert: TrellisDroppingMessages
        expr: rate(trellis_dropped_messages_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A link cannot keep up. Check this node's bandwidth."

      - alert: TrellisBrokenLinks
        expr: avg_over_time(trellis_relayed_validators[5m]) > 0.1 or rate(trellis_summaries_sent_total[5m]) > 1.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The node keeps asking peers for what others sent it. Check its links for cuts and packet loss."

      - alert: TrellisTrailing
        expr: rate(trellis_ledgers_fetched_total[5m]) > rate(trellis_ledgers_agreed_total[5m]) and trellis_serving == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The node fetches most ledgers after they have closed. Its link may be too thin for the votes."

      - alert: TrellisWrongClock
        expr: trellis_wrong_clocks > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "A node's clock is wrong. `trellis status` says whose, and by how much."

      - alert: TrellisPassingOverPeers
        expr: trellis_passed_over_peers > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A peer keeps misbehaving. `trellis status` says who, and how."

      - alert: TrellisDiskFilling
        expr: predict_linear(trellis_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "At this rate the disk is full within six hours, which stops the node. Make room, or set an archive and a budget."

      - alert: TrellisOverBudget
        expr: trellis_folder_bytes > trellis_folder_budget_bytes and trellis_folder_budget_bytes > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The data folder is over its budget. The archive is behind, or outputs and indexes alone need more."

      - alert: TrellisBudgetRunningOut
        expr: >-
          (avg_over_time(trellis_folder_needed_bytes[1h]) > 0.75 * trellis_folder_budget_bytes
          or predict_linear(trellis_folder_needed_bytes[1d], 7 * 86400) > trellis_folder_budget_bytes)
          and trellis_folder_budget_bytes > 0
        for: 6h
        labels: { severity: ticket }
        annotations:
          summary: "What cannot be pruned takes three quarters of the disk budget, or will take all of it within a week. Raise budget_mb."

      - alert: TrellisArchiveFailing
        expr: increase(trellis_archive_failures_total[5m]) > 0 or trellis_archive_failing > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The archive cannot be written, so it falls behind and nothing is pruned. The node's log says why."

      - alert: TrellisNoSnapshots
        expr: trellis_snapshot_age_ledgers > 3 * 8192
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The node has missed two snapshots, so it cannot help a peer to catch up quickly. Its log says why."

      - alert: TrellisHistoryNotComing
        expr: trellis_skipped_ledgers > 0 and delta(trellis_skipped_ledgers[5m]) >= 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "No peer gives the node the ledgers that a snapshot let it skip. `trellis status` names them."

      - alert: TrellisCertificateExpiring
        expr: (trellis_certificate_expiry_timestamp_seconds > 0) - time() < 21 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The API's certificate expires within three weeks. Renew it, and send the node SIGHUP."
