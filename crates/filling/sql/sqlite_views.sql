-- See `postgres_views.sql`. Arithmetic beyond 2^63 - 1 gives a floating-point number here. SUM would fail instead, so it adds
-- the billions and the rest apart.

CREATE VIEW balances AS
    SELECT customer, code AS asset, amount + 0 AS amount, held + 0 AS held
    FROM filled_balances JOIN assets USING (asset) WHERE filled_balances.amount <> '0';

CREATE VIEW addresses AS SELECT customer AS id, address, seed FROM filled_addresses;

CREATE VIEW history AS
    SELECT date(close_time_ms / 1000, 'unixepoch') AS day, close_time_ms, ledger, place, customer, kind, code AS asset,
           amount + 0 AS amount, firm,
           COALESCE((
               SELECT json_extract(kept.details, '$.to') FROM personal_details AS kept
               WHERE kept.id = lower(hex(filled_entries.details)) AND kind NOT LIKE '%received'
           ), counterparty) AS counterparty,
           'pay_' || nullif(lower(hex(payment)), '') AS payment, lower(hex(ledger_payment)) AS ledger_payment,
           lower(hex(reference)) AS reference
    FROM filled_entries JOIN assets USING (asset);

CREATE VIEW daily_totals AS
    SELECT day, asset, COUNT(*) AS entries,
           SUM(MAX(billions, 0)) * 1000000000 + SUM(MAX(rest, 0)) AS credits,
           SUM(MAX(-billions, 0)) * 1000000000 + SUM(MAX(-rest, 0)) AS debits
    FROM (SELECT day, asset, amount / 1000000000 AS billions, iif(typeof(amount) = 'real', 0, amount % 1000000000) AS rest FROM history)
    GROUP BY day, asset;

CREATE VIEW ledger_totals AS
    SELECT date(day * 86400, 'unixepoch') AS day, code AS asset, closing - opening AS net, closing + 0 AS closing
    FROM filled_days JOIN assets USING (asset);

CREATE VIEW net_positions AS
    SELECT day, firm, asset, COUNT(*) AS entries,
           SUM(MAX(billions, 0)) * 1000000000 + SUM(MAX(rest, 0)) AS received,
           SUM(MAX(-billions, 0)) * 1000000000 + SUM(MAX(-rest, 0)) AS sent,
           SUM(billions) * 1000000000 + SUM(rest) AS net
    FROM (SELECT day, firm, asset, amount / 1000000000 AS billions, iif(typeof(amount) = 'real', 0, amount % 1000000000) AS rest FROM history)
    WHERE firm IS NOT NULL
    GROUP BY day, firm, asset;
