-- The views for the firm's own tools. They also read the gateway's tables `assets` and `personal_details`.

CREATE VIEW balances AS
    SELECT customer, code AS asset, amount, held FROM filled_present_balances JOIN assets USING (asset) WHERE amount <> 0;

CREATE VIEW addresses AS SELECT customer AS id, address, seed FROM filled_addresses;

CREATE VIEW history AS
    SELECT to_char(DATE '1970-01-01' + (close_time_ms / 86400000)::int, 'YYYY-MM-DD') AS day,
           close_time_ms, ledger, place::bigint, customer, kind, code AS asset, amount, firm,
           COALESCE((
               SELECT kept.details::json->>'to' FROM personal_details AS kept
               WHERE kept.id = encode(filled_entries.details, 'hex') AND kind NOT LIKE '%received'
           ), counterparty) AS counterparty,
           'pay_' || encode(payment, 'hex') AS payment, encode(ledger_payment, 'hex') AS ledger_payment,
           encode(reference, 'hex') AS reference
    FROM filled_entries JOIN assets USING (asset);

CREATE VIEW daily_totals AS
    SELECT day, asset, COUNT(*) AS entries, SUM(GREATEST(amount, 0)) AS credits, SUM(GREATEST(-amount, 0)) AS debits
    FROM history
    GROUP BY day, asset;

CREATE VIEW ledger_totals AS
    SELECT to_char(DATE '1970-01-01' + day::int, 'YYYY-MM-DD') AS day, code AS asset, closing - opening AS net, closing
    FROM filled_days JOIN assets USING (asset);

CREATE VIEW net_positions AS
    SELECT day, firm, asset, COUNT(*) AS entries, SUM(GREATEST(amount, 0)) AS received, SUM(GREATEST(-amount, 0)) AS sent,
           SUM(amount) AS net
    FROM history
    WHERE firm IS NOT NULL
    GROUP BY day, firm, asset;
