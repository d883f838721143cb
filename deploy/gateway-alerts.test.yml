# For `promtool test rules`: each alert fires for an ailing gateway, and not for one that is well, or only briefly unwell.
rule_files: [gateway-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="trellis-gateway", instance="ailing"}', values: 0x30 }
      - { series: 'up{job="trellis-gateway", instance="well"}', values: 1 0 1x28 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayDown", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_ready{job="trellis-gateway", instance="ailing"}', values: 0x30 }
      - { series: 'trellis_gateway_ready{job="trellis-gateway", instance="well"}', values: 1x23 0 0 1x5 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayNotReady", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_alarms{job="trellis-gateway", instance="ailing"}', values: 0x20 1x10 }
      - { series: 'trellis_gateway_alarms{job="trellis-gateway", instance="well"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayAlarm", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_database_up{job="trellis-gateway", instance="ailing"}', values: 0x30 }
      - { series: 'trellis_gateway_database_up{job="trellis-gateway", instance="well"}', values: 1x24 0 1x5 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayDatabaseDown", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_ledger_age_seconds{job="trellis-gateway", instance="ailing"}', values: 0+60x30 }
      - { series: 'trellis_gateway_ready{job="trellis-gateway", instance="ailing"}', values: 0x30 }
      - { series: 'trellis_gateway_ledger_age_seconds{job="trellis-gateway", instance="well"}', values: 90x30 }
      - { series: 'trellis_gateway_ready{job="trellis-gateway", instance="well"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayBehind", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_appends_given_up_total{job="trellis-gateway", instance="ailing"}', values: 0+2x30 }
      - { series: 'trellis_gateway_appends_given_up_total{job="trellis-gateway", instance="well"}', values: 0x10 3x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayLosingAppends", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_replies_total{status="200", job="trellis-gateway", instance="ailing"}', values: 0+90x30 }
      - { series: 'trellis_gateway_replies_total{status="503", job="trellis-gateway", instance="ailing"}', values: 0+10x30 }
      - { series: 'trellis_gateway_replies_total{status="200", job="trellis-gateway", instance="well"}', values: 0+99x30 }
      - { series: 'trellis_gateway_replies_total{status="503", job="trellis-gateway", instance="well"}', values: 0+1x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayFailingRequests", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_saving_seconds_bucket{le="1.024", job="trellis-gateway", instance="ailing"}', values: 0+10x30 }
      - { series: 'trellis_gateway_saving_seconds_bucket{le="4.096", job="trellis-gateway", instance="ailing"}', values: 0+100x30 }
      - { series: 'trellis_gateway_saving_seconds_bucket{le="+Inf", job="trellis-gateway", instance="ailing"}', values: 0+100x30 }
      - { series: 'trellis_gateway_saving_seconds_bucket{le="1.024", job="trellis-gateway", instance="well"}', values: 0+100x30 }
      - { series: 'trellis_gateway_saving_seconds_bucket{le="4.096", job="trellis-gateway", instance="well"}', values: 0+100x30 }
      - { series: 'trellis_gateway_saving_seconds_bucket{le="+Inf", job="trellis-gateway", instance="well"}', values: 0+100x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewaySlowSaves", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_webhooks_failed_total{job="trellis-gateway", instance="ailing"}', values: 0+9x30 }
      - { series: 'trellis_gateway_webhooks_taken_total{job="trellis-gateway", instance="ailing"}', values: 5x30 }
      - { series: 'trellis_gateway_pending_webhooks{job="trellis-gateway", instance="ailing"}', values: 0+9x30 }
      - { series: 'trellis_gateway_webhooks_failed_total{job="trellis-gateway", instance="well"}', values: 0+1x30 }
      - { series: 'trellis_gateway_webhooks_taken_total{job="trellis-gateway", instance="well"}', values: 0+90x30 }
      - { series: 'trellis_gateway_pending_webhooks{job="trellis-gateway", instance="well"}', values: 2x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayWebhooksFailing", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_reload_failed{job="trellis-gateway", instance="ailing"}', values: 0x20 1x10 }
      - { series: 'trellis_gateway_reload_failed{job="trellis-gateway", instance="well"}', values: 1x10 0x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayReloadFailed", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_certificate_expiry_timestamp_seconds{certificate="partner", job="trellis-gateway", instance="ailing"}', values: 1000000x30 }
      - { series: 'trellis_gateway_certificate_expiry_timestamp_seconds{certificate="partner", job="trellis-gateway", instance="well"}', values: 9000000x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayCertificateExpiring", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_certificate_expiry_timestamp_seconds{certificate="tls", job="trellis-gateway", instance="ailing"}', values: 100000x30 }
      - { series: 'trellis_gateway_certificate_expiry_timestamp_seconds{certificate="tls", job="trellis-gateway", instance="well"}', values: 1000000x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayCertificateNearlyExpired", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_low_balances{job="trellis-gateway", instance="ailing"}', values: 1x30 }
      - { series: 'trellis_gateway_low_balances{job="trellis-gateway", instance="well"}', values: 0x23 1 1 0x5 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayLowBalance", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]

  - interval: 1m
    input_series:
      - { series: 'trellis_gateway_partner_down{firm="east", job="trellis-gateway", instance="ailing"}', values: 1x30 }
      - { series: 'trellis_gateway_partner_down{firm="east", job="trellis-gateway", instance="well"}', values: 0x23 1 1 0x5 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TrellisGatewayPartnerDown", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{instance="ailing"}', value: 1 }]
