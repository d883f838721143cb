-- The first version of the books. Amounts count an asset's smallest unit, times are milliseconds since 1970, and a
-- day is YYYY-MM-DD in UTC, by the ledgers' close times.

-- One row: whose books these are. A transaction that signs locks it.
CREATE TABLE owner (network TEXT NOT NULL, firm TEXT NOT NULL, gateway_key TEXT NOT NULL, genesis TEXT NOT NULL);
CREATE TABLE assets (asset BIGINT PRIMARY KEY, code TEXT NOT NULL, decimals BIGINT NOT NULL);

-- One row: the last ledger posted. A transaction that posts locks it.
CREATE TABLE progress (ledger BIGINT NOT NULL, hash TEXT, close_time_ms BIGINT NOT NULL, output_count BIGINT NOT NULL);
-- One row: the trust map that the last ledger left.
CREATE TABLE trust (ledger BIGINT NOT NULL, map TEXT NOT NULL);

CREATE TABLE customers (
    id TEXT PRIMARY KEY,
    address TEXT NOT NULL UNIQUE,
    phone TEXT UNIQUE,
    name TEXT,
    accepts_remittances BIGINT NOT NULL
);

-- Customers' unspent outputs. One is free once held_until_ms has passed. A signed payment holds it for ever, until the
-- follower finds that payment applied or expired.
CREATE TABLE outputs (
    number BIGINT PRIMARY KEY,
    customer TEXT NOT NULL,
    asset BIGINT NOT NULL,
    amount BIGINT NOT NULL,
    held_by TEXT,
    held_until_ms BIGINT NOT NULL
);
CREATE INDEX outputs_by_account ON outputs (customer, asset, amount);
-- Outputs too large for a BIGINT to add up. They are not credited, and every reconciliation reports them.
CREATE TABLE oversized_outputs (number BIGINT PRIMARY KEY, customer TEXT NOT NULL, asset BIGINT NOT NULL, amount TEXT NOT NULL);

-- An id comes from an idempotency key, and is in at most one of payments and refusals, for ever.
CREATE TABLE payments (
    id TEXT PRIMARY KEY,
    idempotency_key TEXT,
    request_hash TEXT NOT NULL,
    kind TEXT NOT NULL,
    status TEXT NOT NULL,
    customer TEXT NOT NULL,
    asset BIGINT NOT NULL,
    amount BIGINT NOT NULL,
    payee TEXT NOT NULL,
    firm TEXT,
    received_asset BIGINT NOT NULL,
    received_amount BIGINT NOT NULL,
    ledger_payment TEXT NOT NULL,
    created_ms BIGINT NOT NULL,
    expires_ms BIGINT NOT NULL,
    ledger BIGINT
);
CREATE TABLE refusals (id TEXT PRIMARY KEY, request_hash TEXT NOT NULL, code TEXT NOT NULL, message TEXT NOT NULL);

-- The signed bytes of each pending payment. With a quote, they still lack the signature of that quote's desk.
CREATE TABLE outbox (id TEXT PRIMARY KEY, signed TEXT NOT NULL, quote TEXT, created_ms BIGINT NOT NULL, expires_ms BIGINT NOT NULL);
CREATE INDEX outbox_by_expiry ON outbox (expires_ms);

-- Remittances that other firms said they would pay. Those that expire unpaid are deleted.
CREATE TABLE announcements (
    reference TEXT PRIMARY KEY,
    firm TEXT NOT NULL,
    customer TEXT NOT NULL,
    asset BIGINT NOT NULL,
    amount BIGINT NOT NULL,
    details TEXT NOT NULL,
    expires_ms BIGINT NOT NULL,
    ledger BIGINT
);
CREATE INDEX announcements_unpaid ON announcements (expires_ms) WHERE ledger IS NULL;

-- What each payment in the ledger did to each customer's balance of each asset.
CREATE TABLE entries (
    customer TEXT NOT NULL,
    ledger BIGINT NOT NULL,
    place BIGINT NOT NULL,
    asset BIGINT NOT NULL,
    amount BIGINT NOT NULL,
    kind TEXT NOT NULL,
    day TEXT NOT NULL,
    close_time_ms BIGINT NOT NULL,
    ledger_payment TEXT NOT NULL,
    payment TEXT,
    counterparty TEXT,
    firm TEXT,
    reference TEXT NOT NULL,
    PRIMARY KEY (customer, ledger, place, asset)
);
CREATE INDEX entries_by_day ON entries (day);

-- Customers' outputs that each day's ledgers created, less those that they spent. Entries must add up to the same.
CREATE TABLE ledger_days (day TEXT NOT NULL, asset BIGINT NOT NULL, net BIGINT NOT NULL, PRIMARY KEY (day, asset));

-- Webhooks that have not been taken yet.
CREATE TABLE events (id TEXT PRIMARY KEY, body TEXT NOT NULL, attempts BIGINT NOT NULL, due_ms BIGINT NOT NULL);
CREATE INDEX events_by_due ON events (due_ms);

-- In billionths of a whole unit sold, for each whole unit bought.
CREATE TABLE rates (buys BIGINT NOT NULL, sells BIGINT NOT NULL, rate BIGINT NOT NULL, PRIMARY KEY (buys, sells));

-- The views are for the firm's own tools, and docs/gateway.md describes them. The tables may change; these will not.
CREATE VIEW balances AS
    SELECT customer, code AS asset, CAST(SUM(amount) AS BIGINT) AS amount,
           CAST(SUM(CASE WHEN held_by IS NULL THEN 0 ELSE amount END) AS BIGINT) AS held
    FROM outputs JOIN assets ON assets.asset = outputs.asset
    GROUP BY customer, code;

CREATE VIEW history AS
    SELECT day, close_time_ms, ledger, place, customer, kind, code AS asset, amount, firm, counterparty, payment,
           ledger_payment, reference
    FROM entries JOIN assets ON assets.asset = entries.asset;

CREATE VIEW daily_totals AS
    SELECT day, asset, COUNT(*) AS entries,
           CAST(SUM(CASE WHEN amount > 0 THEN amount ELSE 0 END) AS BIGINT) AS credits,
           CAST(SUM(CASE WHEN amount < 0 THEN -amount ELSE 0 END) AS BIGINT) AS debits
    FROM history
    GROUP BY day, asset;

CREATE VIEW ledger_totals AS
    SELECT day, code AS asset, net, CAST(SUM(net) OVER (PARTITION BY code ORDER BY day) AS BIGINT) AS closing
    FROM ledger_days JOIN assets ON assets.asset = ledger_days.asset;

CREATE VIEW net_positions AS
    SELECT day, firm, asset, COUNT(*) AS entries,
           CAST(SUM(CASE WHEN amount > 0 THEN amount ELSE 0 END) AS BIGINT) AS received,
           CAST(SUM(CASE WHEN amount < 0 THEN -amount ELSE 0 END) AS BIGINT) AS sent,
           CAST(SUM(amount) AS BIGINT) AS net
    FROM history
    WHERE firm IS NOT NULL
    GROUP BY day, firm, asset;
