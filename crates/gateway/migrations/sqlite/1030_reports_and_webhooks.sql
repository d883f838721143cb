-- See `../postgres`.

CREATE TABLE posted_days (day INTEGER NOT NULL, asset INTEGER NOT NULL, opening TEXT NOT NULL, closing TEXT NOT NULL, PRIMARY KEY (day, asset)) STRICT;

CREATE TABLE webhook_cursor (id INTEGER PRIMARY KEY CHECK (id = 0), ledger INTEGER NOT NULL, is_passing INTEGER NOT NULL) STRICT;
INSERT INTO webhook_cursor VALUES (0, 0, 1);

CREATE TABLE webhooks (
    id TEXT PRIMARY KEY, body TEXT, attempts INTEGER NOT NULL CHECK (attempts >= 0), due_ms INTEGER, taken_ms INTEGER,
    events INTEGER NOT NULL DEFAULT 1 CHECK (events > 0),
    CHECK (due_ms IS NOT NULL OR taken_ms IS NOT NULL)
) STRICT;
CREATE INDEX webhooks_by_due ON webhooks (due_ms) WHERE due_ms IS NOT NULL;
CREATE INDEX webhooks_by_taken ON webhooks (taken_ms, id) WHERE taken_ms IS NOT NULL;

-- Arithmetic beyond 2^63 - 1 gives a floating-point number here. SUM would fail instead, so it adds the billions and the rest
-- apart. The gateway's own reports do not use these views.
CREATE VIEW balances AS
    SELECT customer, code AS asset, amount + 0 AS amount, held + 0 AS held
    FROM posted_balances JOIN assets USING (asset) WHERE posted_balances.amount <> '0';

CREATE VIEW addresses AS SELECT customer AS id, id AS address, seed FROM posted_addresses;

CREATE VIEW history AS
    SELECT date(close_time_ms / 1000, 'unixepoch') AS day, close_time_ms, ledger, place, customer, kind, code AS asset,
           amount + 0 AS amount, firm,
           COALESCE((SELECT json_extract(kept.details, '$.to') FROM personal_details AS kept WHERE kept.id = posted_entries.details AND kind NOT LIKE '%received'), counterparty) AS counterparty,
           'pay_' || payment AS payment, ledger_payment, reference
    FROM posted_entries JOIN assets USING (asset);

CREATE VIEW daily_totals AS
    SELECT day, asset, COUNT(*) AS entries,
           SUM(MAX(billions, 0)) * 1000000000 + SUM(MAX(rest, 0)) AS credits,
           SUM(MAX(-billions, 0)) * 1000000000 + SUM(MAX(-rest, 0)) AS debits
    FROM (SELECT day, asset, amount / 1000000000 AS billions, iif(typeof(amount) = 'real', 0, amount % 1000000000) AS rest FROM history)
    GROUP BY day, asset;

CREATE VIEW ledger_totals AS
    SELECT date(day * 86400, 'unixepoch') AS day, code AS asset, closing - opening AS net, closing + 0 AS closing
    FROM posted_days JOIN assets USING (asset);

CREATE VIEW net_positions AS
    SELECT day, firm, asset, COUNT(*) AS entries,
           SUM(MAX(billions, 0)) * 1000000000 + SUM(MAX(rest, 0)) AS received,
           SUM(MAX(-billions, 0)) * 1000000000 + SUM(MAX(-rest, 0)) AS sent,
           SUM(billions) * 1000000000 + SUM(rest) AS net
    FROM (SELECT day, firm, asset, amount / 1000000000 AS billions, iif(typeof(amount) = 'real', 0, amount % 1000000000) AS rest FROM history)
    WHERE firm IS NOT NULL
    GROUP BY day, firm, asset;
