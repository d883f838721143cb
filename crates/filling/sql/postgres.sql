-- Every table follows from the ledgers, so none has a constraint that a record could break. `sqlite.sql` has the same.
-- There are no functions, since a dump of chosen tables would lack them.

-- One row. Each fill begins by moving it, so fills take turns and none is made twice. `body` is a `Cursor` in Borsh.
CREATE TABLE filled_cursor (
    id BIGINT PRIMARY KEY CHECK (id = 0), ledger BIGINT NOT NULL, versions BIGINT NOT NULL, body BYTEA
);
INSERT INTO filled_cursor VALUES (0, 0, 0, NULL);

-- The backup: what each fill changed in the books' tables, and what it added to their history. Both are compressed already.
CREATE TABLE filled_changes (block BIGINT PRIMARY KEY, body BYTEA NOT NULL);
ALTER TABLE filled_changes ALTER body SET STORAGE EXTERNAL;
CREATE TABLE filled_history (block BIGINT NOT NULL, part BIGINT NOT NULL, body BYTEA NOT NULL) PARTITION BY LIST (part);
-- `pg_restore --clean` cannot drop a partition's primary key.
CREATE INDEX filled_history_by_block ON filled_history (block);
ALTER TABLE filled_history ALTER body SET STORAGE EXTERNAL;

CREATE TABLE filled_entries (
    ledger BIGINT NOT NULL, close_time_ms BIGINT NOT NULL, part INTEGER NOT NULL, place INTEGER NOT NULL, asset INTEGER NOT NULL,
    customer TEXT COLLATE "C" NOT NULL, amount NUMERIC NOT NULL, kind TEXT NOT NULL, ledger_payment BYTEA NOT NULL,
    payment BYTEA, counterparty TEXT, firm TEXT, reference BYTEA NOT NULL, review TEXT, details BYTEA
) PARTITION BY LIST (part);
CREATE INDEX filled_entries_by_time ON filled_entries (close_time_ms);
CREATE INDEX filled_entries_by_customer ON filled_entries (customer);
CREATE INDEX filled_entries_by_reference ON filled_entries (reference)
    WHERE length(reference) BETWEEN 1 AND 64 AND kind IN ('deposit', 'transfer_received');

-- Orders and trades that have ended. The store finds one by its id, and has those that are pending.
CREATE TABLE filled_payments (
    created_ms BIGINT NOT NULL, part INTEGER NOT NULL, id BYTEA NOT NULL, customer TEXT COLLATE "C" NOT NULL, status TEXT NOT NULL
) PARTITION BY LIST (part);
CREATE INDEX filled_payments_by_time ON filled_payments (created_ms);
CREATE INDEX filled_payments_by_customer ON filled_payments (customer);

CREATE TABLE filled_addresses (address TEXT COLLATE "C" PRIMARY KEY, customer TEXT COLLATE "C" NOT NULL, seed BIGINT NOT NULL);
CREATE TABLE filled_days (day BIGINT NOT NULL, asset BIGINT NOT NULL, opening NUMERIC NOT NULL, closing NUMERIC NOT NULL, PRIMARY KEY (day, asset));

-- A balance is its highest version, or without any, its row here. Spare room in each page lets an update leave the index alone.
CREATE TABLE filled_balances (
    asset INTEGER NOT NULL, customer TEXT COLLATE "C" NOT NULL, amount NUMERIC NOT NULL, held NUMERIC NOT NULL, PRIMARY KEY (customer, asset)
) WITH (fillfactor = 80);
CREATE TABLE filled_balance_versions (
    version BIGINT NOT NULL, asset INTEGER NOT NULL, customer TEXT COLLATE "C" NOT NULL, amount NUMERIC NOT NULL, held NUMERIC NOT NULL
) WITH (vacuum_truncate = false);
-- It has no primary key, and a publication would otherwise forbid to delete its rows.
ALTER TABLE filled_balance_versions REPLICA IDENTITY FULL;
CREATE INDEX filled_balance_versions_by_customer ON filled_balance_versions (customer);
-- One row: the highest version that has been folded. A fold locks it.
CREATE TABLE filled_fold (id BIGINT PRIMARY KEY CHECK (id = 0), version BIGINT NOT NULL);
INSERT INTO filled_fold VALUES (0, 0);

CREATE TABLE filled_history_0 PARTITION OF filled_history FOR VALUES IN (0);
CREATE TABLE filled_entries_0 PARTITION OF filled_entries FOR VALUES IN (0);
CREATE TABLE filled_payments_0 PARTITION OF filled_payments FOR VALUES IN (0);

CREATE VIEW filled_present_balances AS
    SELECT customer, asset, amount, held FROM filled_balances AS kept
    WHERE NOT EXISTS (SELECT FROM filled_balance_versions AS later WHERE (later.customer, later.asset) = (kept.customer, kept.asset))
    UNION ALL
    (SELECT DISTINCT ON (customer, asset) customer, asset, amount, held FROM filled_balance_versions ORDER BY customer, asset, version DESC);
