-- The books on SQLite. `../postgres` has the same tables and rules, and says what each is for.
--
-- The ledger's amounts go up to 2^64 - 1, and SQLite's integers only to 2^63 - 1. So an amount is decimal text, which is
-- ordered by its length and then by its digits. Where amounts are added up, each is also split into `billions` and the
-- `rest`, whose sums do fit.

CREATE TABLE owner (network TEXT NOT NULL, firm TEXT NOT NULL, gateway_key TEXT NOT NULL, genesis TEXT NOT NULL) STRICT;
CREATE UNIQUE INDEX one_owner ON owner ((firm IS NULL));

CREATE TABLE progress (
    ledger INTEGER NOT NULL CHECK (ledger >= 0),
    hash TEXT,
    rulebook TEXT NOT NULL,
    close_time_ms INTEGER NOT NULL CHECK (close_time_ms >= 0),
    output_count INTEGER NOT NULL CHECK (output_count >= 0),
    home TEXT
) STRICT;
CREATE UNIQUE INDEX one_progress ON progress ((ledger IS NULL));

CREATE TABLE trust (ledger INTEGER NOT NULL CHECK (ledger >= 0), map TEXT NOT NULL) STRICT;
CREATE UNIQUE INDEX one_trust ON trust ((ledger IS NULL));

CREATE TABLE alarms (what TEXT PRIMARY KEY) STRICT;

CREATE TABLE assets (
    asset INTEGER PRIMARY KEY CHECK (asset BETWEEN 0 AND 65535),
    code TEXT NOT NULL UNIQUE,
    decimals INTEGER NOT NULL CHECK (decimals BETWEEN 0 AND 18),
    least_amount INTEGER NOT NULL CHECK (least_amount >= 0),
    as_of INTEGER NOT NULL CHECK (as_of >= 0)
) STRICT;

CREATE TABLE customers (
    id TEXT PRIMARY KEY,
    address TEXT NOT NULL UNIQUE,
    phone TEXT CHECK (phone LIKE '+%'),
    name TEXT,
    accepts_remittances INTEGER NOT NULL CHECK (accepts_remittances IN (0, 1))
) STRICT;
CREATE UNIQUE INDEX customers_by_phone ON customers (phone) WHERE phone IS NOT NULL;

CREATE TABLE payments (
    id TEXT PRIMARY KEY,
    idempotency_key TEXT,
    request_hash TEXT NOT NULL,
    kind TEXT NOT NULL CHECK (kind IN ('payment', 'remittance', 'refund', 'exchange', 'sweep', 'freeze', 'thaw')),
    status TEXT NOT NULL CHECK (status IN ('pending', 'confirmed', 'expired')),
    customer TEXT NOT NULL REFERENCES customers,
    asset INTEGER NOT NULL REFERENCES assets,
    amount TEXT NOT NULL CHECK (amount GLOB '[1-9]*' AND amount NOT GLOB '*[^0-9]*' AND (length(amount), amount) <= (20, '18446744073709551615')),
    payee TEXT NOT NULL,
    firm TEXT,
    received_asset INTEGER NOT NULL REFERENCES assets,
    received_amount TEXT NOT NULL CHECK (received_amount GLOB '[1-9]*' AND received_amount NOT GLOB '*[^0-9]*' AND (length(received_amount), received_amount) <= (20, '18446744073709551615')),
    ledger_payment TEXT NOT NULL,
    created_ms INTEGER NOT NULL CHECK (created_ms >= 0),
    expires_ms INTEGER NOT NULL CHECK (expires_ms >= 0),
    ledger INTEGER CHECK (ledger > 0),
    particulars TEXT,
    CONSTRAINT only_a_confirmed_payment_has_a_ledger CHECK ((status = 'confirmed') = (ledger IS NOT NULL)),
    CONSTRAINT only_a_trade_or_a_sweep_lacks_a_key CHECK ((kind IN ('exchange', 'sweep')) = (idempotency_key IS NULL))
) STRICT;
CREATE INDEX payments_by_time ON payments (created_ms, id);
CREATE INDEX payments_by_customer ON payments (customer, created_ms);
CREATE TABLE refusals (id TEXT PRIMARY KEY, request_hash TEXT NOT NULL, code TEXT NOT NULL, message TEXT NOT NULL) STRICT;

CREATE TABLE outbox (
    id TEXT PRIMARY KEY REFERENCES payments,
    signed TEXT NOT NULL,
    quote TEXT,
    created_ms INTEGER NOT NULL CHECK (created_ms >= 0),
    expires_ms INTEGER NOT NULL CHECK (expires_ms >= 0)
) STRICT;
CREATE INDEX outbox_by_expiry ON outbox (expires_ms);

CREATE TABLE outputs (
    number INTEGER PRIMARY KEY CHECK (number >= 0),
    customer TEXT NOT NULL REFERENCES customers,
    asset INTEGER NOT NULL REFERENCES assets,
    amount TEXT NOT NULL CHECK (amount GLOB '[1-9]*' AND amount NOT GLOB '*[^0-9]*' AND (length(amount), amount) <= (20, '18446744073709551615')),
    billions INTEGER AS (CAST(substr(amount, 1, length(amount) - 9) AS INTEGER)),
    rest INTEGER AS (abs(CAST(substr(amount, -9) AS INTEGER)) * iif(amount GLOB '-*', -1, 1)),
    held_by TEXT REFERENCES payments,
    held_until_ms INTEGER NOT NULL CHECK (held_until_ms >= 0),
    CONSTRAINT only_a_payment_holds_for_ever CHECK ((held_by IS NOT NULL) = (held_until_ms = 9223372036854775807))
) STRICT;
CREATE INDEX outputs_by_account ON outputs (customer, asset, length(amount), amount);

CREATE TABLE deferred (
    first_output INTEGER PRIMARY KEY CHECK (first_output >= 0),
    end_output INTEGER NOT NULL CHECK (end_output > first_output),
    ledger INTEGER NOT NULL CHECK (ledger > 0),
    place INTEGER NOT NULL CHECK (place >= 0),
    close_time_ms INTEGER NOT NULL CHECK (close_time_ms >= 0),
    id TEXT NOT NULL,
    payment TEXT NOT NULL,
    customers TEXT NOT NULL
) STRICT;

CREATE TABLE leases (
    id TEXT PRIMARY KEY,
    firm TEXT NOT NULL,
    asset INTEGER NOT NULL REFERENCES assets,
    amount TEXT NOT NULL CHECK (amount GLOB '[1-9]*' AND amount NOT GLOB '*[^0-9]*' AND (length(amount), amount) <= (20, '18446744073709551615')),
    leg TEXT NOT NULL,
    until_ms INTEGER NOT NULL CHECK (until_ms >= 0)
) STRICT;
CREATE INDEX leases_by_end ON leases (until_ms);

CREATE TABLE announcements (
    reference TEXT PRIMARY KEY,
    firm TEXT NOT NULL,
    payer TEXT NOT NULL,
    customer TEXT NOT NULL REFERENCES customers,
    asset INTEGER NOT NULL REFERENCES assets,
    amount TEXT NOT NULL CHECK (amount GLOB '[1-9]*' AND amount NOT GLOB '*[^0-9]*' AND (length(amount), amount) <= (20, '18446744073709551615')),
    particulars TEXT NOT NULL,
    expires_ms INTEGER NOT NULL CHECK (expires_ms >= 0),
    ledger INTEGER CHECK (ledger > 0)
) STRICT;
CREATE INDEX announcements_unpaid ON announcements (expires_ms) WHERE ledger IS NULL;

CREATE TABLE inquiries (
    firm TEXT NOT NULL,
    payee TEXT NOT NULL,
    customer TEXT REFERENCES customers,
    asked_ms INTEGER NOT NULL CHECK (asked_ms >= 0),
    paid INTEGER NOT NULL CHECK (paid IN (0, 1))
) STRICT;
CREATE UNIQUE INDEX one_inquiry ON inquiries (firm, payee, COALESCE(customer, ''));
CREATE INDEX unpaid_inquiries_by_time ON inquiries (firm, asked_ms) WHERE paid = 0;
CREATE INDEX unpaid_inquiries_by_customer ON inquiries (customer, firm) WHERE paid = 0;

CREATE TABLE entries (
    customer TEXT NOT NULL REFERENCES customers,
    ledger INTEGER NOT NULL CHECK (ledger > 0),
    place INTEGER NOT NULL CHECK (place >= 0),
    asset INTEGER NOT NULL REFERENCES assets,
    amount TEXT NOT NULL CHECK ((amount = '0' OR amount GLOB '[1-9]*' OR amount GLOB '-[1-9]*') AND amount NOT GLOB '?*[^0-9]*'
        AND (length(ltrim(amount, '-')), ltrim(amount, '-')) <= (20, '18446744073709551615')),
    billions INTEGER AS (CAST(substr(amount, 1, length(amount) - 9) AS INTEGER)),
    rest INTEGER AS (abs(CAST(substr(amount, -9) AS INTEGER)) * iif(amount GLOB '-*', -1, 1)),
    kind TEXT NOT NULL,
    day TEXT NOT NULL CHECK (day LIKE '____-__-__'),
    close_time_ms INTEGER NOT NULL CHECK (close_time_ms >= 0),
    ledger_payment TEXT NOT NULL,
    payment TEXT REFERENCES payments,
    counterparty TEXT,
    firm TEXT,
    reference TEXT NOT NULL,
    PRIMARY KEY (customer, ledger, place, asset),
    CONSTRAINT only_an_unknown_spend_may_change_nothing CHECK (amount <> '0' OR kind = 'unknown_spend'),
    CONSTRAINT an_entry_fits_its_kind CHECK (CASE
        WHEN kind IN ('payment', 'remittance_sent', 'refund_sent', 'exchange') THEN payment IS NOT NULL
        WHEN kind IN ('deposit', 'transfer_received') THEN amount NOT GLOB '-*'
        WHEN kind IN ('remittance_received', 'refund_received') THEN amount NOT GLOB '-*' AND firm IS NOT NULL
        WHEN kind = 'unknown_spend' THEN payment IS NULL
        ELSE false END)
) STRICT;
CREATE INDEX entries_by_day ON entries (day);

CREATE TABLE ledger_days (
    day TEXT NOT NULL CHECK (day LIKE '____-__-__'),
    asset INTEGER NOT NULL REFERENCES assets,
    amount TEXT NOT NULL CHECK (amount GLOB '[-0-9]*' AND amount NOT GLOB '?*[^0-9]*'),
    billions INTEGER AS (CAST(substr(amount, 1, length(amount) - 9) AS INTEGER)),
    rest INTEGER AS (abs(CAST(substr(amount, -9) AS INTEGER)) * iif(amount GLOB '-*', -1, 1)),
    PRIMARY KEY (day, asset)
) STRICT;

CREATE TABLE events (
    id TEXT PRIMARY KEY,
    body TEXT NOT NULL,
    attempts INTEGER NOT NULL CHECK (attempts >= 0),
    due_ms INTEGER NOT NULL CHECK (due_ms >= 0)
) STRICT;
CREATE INDEX events_by_due ON events (due_ms);

CREATE TABLE taken_events (id TEXT PRIMARY KEY, body TEXT NOT NULL, taken_ms INTEGER NOT NULL CHECK (taken_ms >= 0)) STRICT;
CREATE INDEX taken_events_by_time ON taken_events (taken_ms, id);

CREATE TABLE rates (
    buys INTEGER NOT NULL REFERENCES assets,
    sells INTEGER NOT NULL REFERENCES assets,
    rate INTEGER NOT NULL CHECK (rate >= 0),
    fee INTEGER NOT NULL CHECK (fee >= 0),
    PRIMARY KEY (buys, sells),
    CONSTRAINT a_rate_is_between_two_assets CHECK (buys <> sells)
) STRICT;

-- Arithmetic beyond 2^63 - 1 gives a floating-point number here. The gateway's own reports do not use these views.
CREATE VIEW balances AS
    SELECT customer, code AS asset, SUM(billions) * 1000000000 + SUM(rest) AS amount,
           SUM(billions * (held_by IS NOT NULL)) * 1000000000 + SUM(rest * (held_by IS NOT NULL)) AS held
    FROM outputs JOIN assets USING (asset)
    GROUP BY customer, code;

CREATE VIEW history AS
    SELECT day, close_time_ms, ledger, place, customer, kind, code AS asset, amount + 0 AS amount, firm, counterparty,
           payment, ledger_payment, reference
    FROM entries JOIN assets USING (asset);

CREATE VIEW daily_totals AS
    SELECT day, code AS asset, COUNT(*) AS entries,
           SUM(billions * (amount NOT GLOB '-*')) * 1000000000 + SUM(rest * (amount NOT GLOB '-*')) AS credits,
           -(SUM(billions * (amount GLOB '-*')) * 1000000000 + SUM(rest * (amount GLOB '-*'))) AS debits
    FROM entries JOIN assets USING (asset)
    GROUP BY day, code;

CREATE VIEW ledger_totals AS
    SELECT day, code AS asset, amount + 0 AS net, SUM(billions) OVER so_far * 1000000000 + SUM(rest) OVER so_far AS closing
    FROM ledger_days JOIN assets USING (asset)
    WINDOW so_far AS (PARTITION BY code ORDER BY day);

CREATE VIEW net_positions AS
    SELECT day, firm, code AS asset, COUNT(*) AS entries,
           SUM(billions * (amount NOT GLOB '-*')) * 1000000000 + SUM(rest * (amount NOT GLOB '-*')) AS received,
           -(SUM(billions * (amount GLOB '-*')) * 1000000000 + SUM(rest * (amount GLOB '-*'))) AS sent,
           SUM(billions) * 1000000000 + SUM(rest) AS net
    FROM entries JOIN assets USING (asset)
    WHERE firm IS NOT NULL
    GROUP BY day, firm, code;

CREATE VIEW disclosures AS SELECT asked_ms, firm, payee, customer, paid FROM inquiries;
