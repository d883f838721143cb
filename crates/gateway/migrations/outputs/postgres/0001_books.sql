-- The books on PostgreSQL. `../sqlite` has the same tables and rules, and a test compares the two.
--
-- Amounts count an asset's smallest unit, times are milliseconds since 1970, and a day is YYYY-MM-DD in UTC, by the
-- ledgers' close times. The ledger's amounts go up to 2^64 - 1, which is more than a BIGINT holds, so they are NUMERIC.
-- Text that is indexed sorts by its bytes (COLLATE "C"), whatever the server's language. Foreign keys on a payment's
-- path are checked at the commit, where that costs a third as much (see `Session::commit`).

-- One row: whose books these are. A transaction that signs locks it.
CREATE TABLE owner (network TEXT NOT NULL, firm TEXT NOT NULL, gateway_key TEXT NOT NULL, genesis TEXT NOT NULL);
CREATE UNIQUE INDEX one_owner ON owner ((firm IS NULL));

-- One row: the last ledger posted. A transaction that posts locks it.
CREATE TABLE progress (
    ledger BIGINT NOT NULL CHECK (ledger >= 0),
    hash TEXT,
    rulebook TEXT NOT NULL,
    close_time_ms BIGINT NOT NULL CHECK (close_time_ms >= 0),
    output_count BIGINT NOT NULL CHECK (output_count >= 0),
    -- Identifies the file or the table that this row was written to, which a copy or a restore does not keep.
    home TEXT
);
CREATE UNIQUE INDEX one_progress ON progress ((ledger IS NULL));

-- One row: the trust map that the last ledger left.
CREATE TABLE trust (ledger BIGINT NOT NULL CHECK (ledger >= 0), map TEXT NOT NULL);
CREATE UNIQUE INDEX one_trust ON trust ((ledger IS NULL));

-- Signs that the books are out of date. While there is one, nothing is signed.
CREATE TABLE alarms (what TEXT COLLATE "C" PRIMARY KEY);

CREATE TABLE assets (
    asset BIGINT PRIMARY KEY CHECK (asset BETWEEN 0 AND 65535),
    code TEXT COLLATE "C" NOT NULL UNIQUE,
    decimals BIGINT NOT NULL CHECK (decimals BETWEEN 0 AND 18),
    -- The least that a new output may hold, which the firms can change, and the ledger as of which that is known.
    least_amount BIGINT NOT NULL CHECK (least_amount >= 0),
    as_of BIGINT NOT NULL CHECK (as_of >= 0)
);

CREATE TABLE customers (
    id TEXT COLLATE "C" PRIMARY KEY,
    address TEXT COLLATE "C" NOT NULL UNIQUE,
    phone TEXT COLLATE "C" CHECK (phone LIKE '+%'),
    name TEXT,
    accepts_remittances BIGINT NOT NULL CHECK (accepts_remittances IN (0, 1))
);
-- With a full index, a change of number would wait for every transaction that refers to the customer.
CREATE UNIQUE INDEX customers_by_phone ON customers (phone) WHERE phone IS NOT NULL;

-- An id comes from an idempotency key, and is in at most one of payments and refusals, for ever.
CREATE TABLE payments (
    id TEXT COLLATE "C" PRIMARY KEY,
    idempotency_key TEXT,
    request_hash TEXT NOT NULL,
    kind TEXT NOT NULL CHECK (kind IN ('payment', 'remittance', 'refund', 'exchange', 'sweep', 'freeze', 'thaw')),
    status TEXT NOT NULL CHECK (status IN ('pending', 'confirmed', 'expired')),
    customer TEXT COLLATE "C" NOT NULL REFERENCES customers INITIALLY DEFERRED,
    asset BIGINT NOT NULL REFERENCES assets INITIALLY DEFERRED,
    amount NUMERIC(20) NOT NULL CHECK (amount BETWEEN 1 AND 18446744073709551615),
    payee TEXT NOT NULL,
    firm TEXT,
    received_asset BIGINT NOT NULL REFERENCES assets INITIALLY DEFERRED,
    received_amount NUMERIC(20) NOT NULL CHECK (received_amount BETWEEN 1 AND 18446744073709551615),
    ledger_payment TEXT NOT NULL,
    created_ms BIGINT NOT NULL CHECK (created_ms >= 0),
    expires_ms BIGINT NOT NULL CHECK (expires_ms >= 0),
    ledger BIGINT CHECK (ledger > 0),
    -- A remittance's parties, details and fee, in JSON.
    particulars TEXT,
    CONSTRAINT only_a_confirmed_payment_has_a_ledger CHECK ((status = 'confirmed') = (ledger IS NOT NULL)),
    CONSTRAINT only_a_trade_or_a_sweep_lacks_a_key CHECK ((kind IN ('exchange', 'sweep')) = (idempotency_key IS NULL))
);
CREATE INDEX payments_by_time ON payments (created_ms, id);
CREATE INDEX payments_by_customer ON payments (customer, created_ms);
CREATE TABLE refusals (id TEXT COLLATE "C" PRIMARY KEY, request_hash TEXT NOT NULL, code TEXT NOT NULL, message TEXT NOT NULL);

-- The signed bytes of each pending payment. With a quote, they still lack the signature of that quote's desk.
CREATE TABLE outbox (
    id TEXT COLLATE "C" PRIMARY KEY REFERENCES payments INITIALLY DEFERRED,
    signed TEXT NOT NULL,
    quote TEXT,
    created_ms BIGINT NOT NULL CHECK (created_ms >= 0),
    expires_ms BIGINT NOT NULL CHECK (expires_ms >= 0)
);
CREATE INDEX outbox_by_expiry ON outbox (expires_ms);

-- Customers' unspent outputs. One is free once held_until_ms has passed. A signed payment holds it for ever, until the
-- follower finds that payment applied or expired.
CREATE TABLE outputs (
    number BIGINT PRIMARY KEY CHECK (number >= 0),
    customer TEXT COLLATE "C" NOT NULL REFERENCES customers INITIALLY DEFERRED,
    asset BIGINT NOT NULL REFERENCES assets INITIALLY DEFERRED,
    amount NUMERIC(20) NOT NULL CHECK (amount BETWEEN 1 AND 18446744073709551615),
    held_by TEXT COLLATE "C" REFERENCES payments INITIALLY DEFERRED,
    held_until_ms BIGINT NOT NULL CHECK (held_until_ms >= 0),
    CONSTRAINT only_a_payment_holds_for_ever CHECK ((held_by IS NOT NULL) = (held_until_ms = 9223372036854775807))
);
CREATE INDEX outputs_by_account ON outputs (customer, asset, amount);

-- Bulk deposits in ledgers that have been posted, which are yet to be credited.
CREATE TABLE deferred (
    first_output BIGINT PRIMARY KEY CHECK (first_output >= 0),
    end_output BIGINT NOT NULL CHECK (end_output > first_output),
    ledger BIGINT NOT NULL CHECK (ledger > 0),
    place BIGINT NOT NULL CHECK (place >= 0),
    close_time_ms BIGINT NOT NULL CHECK (close_time_ms >= 0),
    id TEXT NOT NULL,
    payment TEXT NOT NULL,
    customers TEXT NOT NULL
);

-- The desk's part in each trade that it has offered, under the id that its payment would have. It signs no other. Until
-- until_ms, the inputs' amount counts against the firm's share of the desk.
CREATE TABLE leases (
    id TEXT COLLATE "C" PRIMARY KEY,
    firm TEXT NOT NULL,
    asset BIGINT NOT NULL REFERENCES assets,
    amount NUMERIC(20) NOT NULL CHECK (amount BETWEEN 1 AND 18446744073709551615),
    leg TEXT NOT NULL,
    until_ms BIGINT NOT NULL CHECK (until_ms >= 0)
);
CREATE INDEX leases_by_end ON leases (until_ms);

-- Remittances that other firms said they would pay. Those that expire unpaid are deleted.
CREATE TABLE announcements (
    reference TEXT COLLATE "C" PRIMARY KEY,
    firm TEXT NOT NULL,
    payer TEXT NOT NULL,
    customer TEXT COLLATE "C" NOT NULL REFERENCES customers,
    asset BIGINT NOT NULL REFERENCES assets,
    amount NUMERIC(20) NOT NULL CHECK (amount BETWEEN 1 AND 18446744073709551615),
    particulars TEXT NOT NULL,
    expires_ms BIGINT NOT NULL CHECK (expires_ms >= 0),
    ledger BIGINT CHECK (ledger > 0)
);
CREATE INDEX announcements_unpaid ON announcements (expires_ms) WHERE ledger IS NULL;

-- The first time that each partner asked about each id or phone number, whose it was, and whether it has paid that customer since.
CREATE TABLE inquiries (
    firm TEXT COLLATE "C" NOT NULL,
    payee TEXT COLLATE "C" NOT NULL,
    customer TEXT COLLATE "C" REFERENCES customers,
    asked_ms BIGINT NOT NULL CHECK (asked_ms >= 0),
    paid BIGINT NOT NULL CHECK (paid IN (0, 1))
);
CREATE UNIQUE INDEX one_inquiry ON inquiries (firm, payee, COALESCE(customer, ''));
CREATE INDEX unpaid_inquiries_by_time ON inquiries (firm, asked_ms) WHERE paid = 0;
CREATE INDEX unpaid_inquiries_by_customer ON inquiries (customer, firm) WHERE paid = 0;

-- What each payment in the ledger did to each customer's balance of each asset.
CREATE TABLE entries (
    customer TEXT COLLATE "C" NOT NULL REFERENCES customers INITIALLY DEFERRED,
    ledger BIGINT NOT NULL CHECK (ledger > 0),
    place BIGINT NOT NULL CHECK (place >= 0),
    asset BIGINT NOT NULL REFERENCES assets INITIALLY DEFERRED,
    amount NUMERIC(20) NOT NULL CHECK (abs(amount) <= 18446744073709551615),
    kind TEXT NOT NULL,
    day TEXT COLLATE "C" NOT NULL CHECK (day LIKE '____-__-__'),
    close_time_ms BIGINT NOT NULL CHECK (close_time_ms >= 0),
    ledger_payment TEXT NOT NULL,
    payment TEXT COLLATE "C" REFERENCES payments INITIALLY DEFERRED,
    counterparty TEXT,
    firm TEXT COLLATE "C",
    reference TEXT NOT NULL,
    PRIMARY KEY (customer, ledger, place, asset),
    CONSTRAINT only_an_unknown_spend_may_change_nothing CHECK (amount <> 0 OR kind = 'unknown_spend'),
    CONSTRAINT an_entry_fits_its_kind CHECK (CASE
        WHEN kind IN ('payment', 'remittance_sent', 'refund_sent', 'exchange') THEN payment IS NOT NULL
        WHEN kind IN ('deposit', 'transfer_received') THEN amount > 0
        WHEN kind IN ('remittance_received', 'refund_received') THEN amount > 0 AND firm IS NOT NULL
        WHEN kind = 'unknown_spend' THEN payment IS NULL
        ELSE false END)
);
CREATE INDEX entries_by_day ON entries (day);

-- Customers' outputs that each day's ledgers created, less those that they spent. Entries must add up to the same.
CREATE TABLE ledger_days (
    day TEXT COLLATE "C" NOT NULL CHECK (day LIKE '____-__-__'),
    asset BIGINT NOT NULL REFERENCES assets INITIALLY DEFERRED,
    amount NUMERIC(20) NOT NULL,
    PRIMARY KEY (day, asset)
);

-- Webhooks that have not been taken yet.
CREATE TABLE events (
    id TEXT COLLATE "C" PRIMARY KEY,
    body TEXT NOT NULL,
    attempts BIGINT NOT NULL CHECK (attempts >= 0),
    due_ms BIGINT NOT NULL CHECK (due_ms >= 0)
);
CREATE INDEX events_by_due ON events (due_ms);

-- Webhooks that have been taken lately, which can be replayed.
CREATE TABLE taken_events (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL, taken_ms BIGINT NOT NULL CHECK (taken_ms >= 0));
CREATE INDEX taken_events_by_time ON taken_events (taken_ms, id);

-- In billionths of a whole unit sold, for each whole unit bought.
CREATE TABLE rates (
    buys BIGINT NOT NULL REFERENCES assets,
    sells BIGINT NOT NULL REFERENCES assets,
    rate BIGINT NOT NULL CHECK (rate >= 0),
    -- Of the asset bought. It is taken from each trade before the rate applies.
    fee BIGINT NOT NULL CHECK (fee >= 0),
    PRIMARY KEY (buys, sells),
    CONSTRAINT a_rate_is_between_two_assets CHECK (buys <> sells)
);

-- The views are for the firm's own tools, and docs/gateway.md describes them. The tables may change; these will not.
CREATE VIEW balances AS
    SELECT customer, code AS asset, SUM(amount) AS amount, COALESCE(SUM(amount) FILTER (WHERE held_by IS NOT NULL), 0) AS held
    FROM outputs JOIN assets USING (asset)
    GROUP BY customer, code;

CREATE VIEW history AS
    SELECT day, close_time_ms, ledger, place, customer, kind, code AS asset, amount, firm, counterparty, payment,
           ledger_payment, reference
    FROM entries JOIN assets USING (asset);

CREATE VIEW daily_totals AS
    SELECT day, asset, COUNT(*) AS entries, SUM(GREATEST(amount, 0)) AS credits, SUM(GREATEST(-amount, 0)) AS debits
    FROM history
    GROUP BY day, asset;

CREATE VIEW ledger_totals AS
    SELECT day, code AS asset, amount AS net, SUM(amount) OVER (PARTITION BY code ORDER BY day) AS closing
    FROM ledger_days JOIN assets USING (asset);

CREATE VIEW net_positions AS
    SELECT day, firm, asset, COUNT(*) AS entries, SUM(GREATEST(amount, 0)) AS received, SUM(GREATEST(-amount, 0)) AS sent,
           SUM(amount) AS net
    FROM history
    WHERE firm IS NOT NULL
    GROUP BY day, firm, asset;

CREATE VIEW disclosures AS SELECT asked_ms, firm, payee, customer, paid FROM inquiries;
