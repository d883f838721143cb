-- What reports and webhooks need, and the views for the firm's own tools.

-- What the account and the unswept deposits held, on each day since 1970 on which an asset has entries.
CREATE TABLE posted_days (day BIGINT NOT NULL, asset BIGINT NOT NULL, opening NUMERIC NOT NULL, closing NUMERIC NOT NULL, PRIMARY KEY (day, asset));

-- One row: the first ledger whose events may have no rows in `webhooks` yet, and whether events are passed over, for lack of a [webhook].
CREATE TABLE webhook_cursor (id BIGINT PRIMARY KEY CHECK (id = 0), ledger BIGINT NOT NULL, is_passing BIGINT NOT NULL);
INSERT INTO webhook_cursor VALUES (0, 0, 1);

-- A row stands for consecutive `events` of one ledger, from `id` on. They are due, or were taken, or are being replayed and so
-- are both. Only a webhook from before the upgrade to accounts has a body, and it has a row to itself.
CREATE TABLE webhooks (
    id TEXT COLLATE "C" PRIMARY KEY, body TEXT, attempts BIGINT NOT NULL CHECK (attempts >= 0), due_ms BIGINT, taken_ms BIGINT,
    events BIGINT NOT NULL DEFAULT 1 CHECK (events > 0),
    CHECK (due_ms IS NOT NULL OR taken_ms IS NOT NULL)
);
CREATE INDEX webhooks_by_due ON webhooks (due_ms) WHERE due_ms IS NOT NULL;
CREATE INDEX webhooks_by_taken ON webhooks (taken_ms, id) WHERE taken_ms IS NOT NULL;

CREATE VIEW balances AS
    SELECT customer, code AS asset, amount, held FROM posted_balances JOIN assets USING (asset) WHERE amount <> 0;

CREATE VIEW addresses AS SELECT customer AS id, id AS address, seed FROM posted_addresses;

CREATE VIEW history AS
    SELECT to_char(DATE '1970-01-01' + (close_time_ms / 86400000)::int, 'YYYY-MM-DD') AS day,
           close_time_ms, ledger, place, customer, kind, code AS asset, amount, firm,
           COALESCE((SELECT kept.details::json->>'to' FROM personal_details AS kept WHERE kept.id = posted_entries.details AND kind NOT LIKE '%received'), counterparty) AS counterparty,
           'pay_' || payment AS payment, ledger_payment, reference
    FROM posted_entries JOIN assets USING (asset);

CREATE VIEW daily_totals AS
    SELECT day, asset, COUNT(*) AS entries, SUM(GREATEST(amount, 0)) AS credits, SUM(GREATEST(-amount, 0)) AS debits
    FROM history
    GROUP BY day, asset;

CREATE VIEW ledger_totals AS
    SELECT to_char(DATE '1970-01-01' + day::int, 'YYYY-MM-DD') AS day, code AS asset, closing - opening AS net, closing
    FROM posted_days JOIN assets USING (asset);

CREATE VIEW net_positions AS
    SELECT day, firm, asset, COUNT(*) AS entries, SUM(GREATEST(amount, 0)) AS received, SUM(GREATEST(-amount, 0)) AS sent,
           SUM(amount) AS net
    FROM history
    WHERE firm IS NOT NULL
    GROUP BY day, firm, asset;
