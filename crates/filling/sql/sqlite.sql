-- See `postgres.sql`. An amount is decimal text, since it can pass 2^63. There are no partitions, and balances change in place.

CREATE TABLE filled_cursor (
    id INTEGER PRIMARY KEY CHECK (id = 0), ledger INTEGER NOT NULL, versions INTEGER NOT NULL, body BLOB
) STRICT;
INSERT INTO filled_cursor VALUES (0, 0, 0, NULL);

CREATE TABLE filled_changes (block INTEGER PRIMARY KEY, body BLOB NOT NULL) STRICT;
CREATE TABLE filled_history (block INTEGER PRIMARY KEY, part INTEGER NOT NULL, body BLOB NOT NULL) STRICT;

CREATE TABLE filled_entries (
    ledger INTEGER NOT NULL, close_time_ms INTEGER NOT NULL, part INTEGER NOT NULL, place INTEGER NOT NULL, asset INTEGER NOT NULL,
    customer TEXT NOT NULL, amount TEXT NOT NULL, kind TEXT NOT NULL, ledger_payment BLOB NOT NULL,
    payment BLOB, counterparty TEXT, firm TEXT, reference BLOB NOT NULL, review TEXT, details BLOB
) STRICT;
CREATE INDEX filled_entries_by_time ON filled_entries (close_time_ms);
CREATE INDEX filled_entries_by_customer ON filled_entries (customer);
CREATE INDEX filled_entries_by_reference ON filled_entries (reference)
    WHERE length(reference) BETWEEN 1 AND 64 AND kind IN ('deposit', 'transfer_received');

CREATE TABLE filled_payments (
    created_ms INTEGER NOT NULL, part INTEGER NOT NULL, id BLOB NOT NULL, customer TEXT NOT NULL, status TEXT NOT NULL
) STRICT;
CREATE INDEX filled_payments_by_time ON filled_payments (created_ms);
CREATE INDEX filled_payments_by_customer ON filled_payments (customer);

CREATE TABLE filled_addresses (address TEXT PRIMARY KEY, customer TEXT NOT NULL, seed INTEGER NOT NULL) STRICT, WITHOUT ROWID;
CREATE TABLE filled_days (day INTEGER NOT NULL, asset INTEGER NOT NULL, opening TEXT NOT NULL, closing TEXT NOT NULL, PRIMARY KEY (day, asset)) STRICT;
CREATE TABLE filled_balances (
    customer TEXT NOT NULL, asset INTEGER NOT NULL, amount TEXT NOT NULL, held TEXT NOT NULL, PRIMARY KEY (customer, asset)
) STRICT, WITHOUT ROWID;
CREATE VIEW filled_present_balances AS SELECT * FROM filled_balances;
