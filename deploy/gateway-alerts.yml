groups:
  - name: trellis-gateway
    rules:
      - alert: TrellisGatewayDown
        expr: up{job="trellis-gateway"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The gateway does not answer. Start it again; that is always safe."

      - alert: TrellisGatewayNotReady
        expr: trellis_gateway_ready == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The gateway should get no requests. `/ready` says why."

      - alert: TrellisGatewayAlarm
        expr: trellis_gateway_alarms > 0
        labels: { severity: page }
        annotations:
          summary: "Someone else may have a seed. Run `trellis gateway alarms`."

      - alert: TrellisGatewayDatabaseDown
        expr: trellis_gateway_database_up == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The gateway cannot read its database."

      - alert: TrellisGatewayBehind
        expr: trellis_gateway_ledger_age_seconds > 60 and trellis_gateway_ready == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The books get no ledgers. The network has stalled, or none of the gateway's nodes is up to date."

      - alert: TrellisGatewayLosingAppends
        expr: rate(trellis_gateway_appends_given_up_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A copy of the gateway runs on another database, or no node passes its appends on."

      - alert: TrellisGatewayFailingRequests
        expr: sum without (status) (rate(trellis_gateway_replies_total{status=~"5.."}[5m])) > 0.05 * sum without (status) (rate(trellis_gateway_replies_total[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Over one request in twenty fails, or is told to try later. The replies say why."

      - alert: TrellisGatewaySlowSaves
        expr: histogram_quantile(0.9, rate(trellis_gateway_saving_seconds_bucket[5m])) > 2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The database takes seconds to save ledgers. Give it more memory, or send less."

      - alert: TrellisGatewayWebhooksFailing
        expr: rate(trellis_gateway_webhooks_failed_total[10m]) > rate(trellis_gateway_webhooks_taken_total[10m]) and trellis_gateway_pending_webhooks > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The back end refuses most webhooks, so it does not hear of payments."

      - alert: TrellisGatewayReloadFailed
        expr: trellis_gateway_reload_failed == 1
        labels: { severity: page }
        annotations:
          summary: "A reload refused a file, so a token that was meant to be revoked may still work. The log says why."

      - alert: TrellisGatewayPartnerDown
        expr: trellis_gateway_partner_down == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "That partner does not answer. /v1/partners has the error."

      - alert: TrellisGatewayCertificateExpiring
        expr: trellis_gateway_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "That certificate expires within three weeks. Renew it, and send the gateway SIGHUP."

      - alert: TrellisGatewayCertificateNearlyExpired
        expr: trellis_gateway_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: { severity: page }
        annotations:
          summary: "That certificate expires within two days, after which the gateway gets no requests. Renew it, and send the gateway SIGHUP."
      - alert: TrellisGatewayLowBalance
        expr: trellis_gateway_low_balances > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A balance is below its threshold. See docs/gateway/treasury.md#low-balances."
