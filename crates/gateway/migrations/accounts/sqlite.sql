-- See `postgres.sql`. An amount is decimal text, since it can pass 2^63.

CREATE TABLE IF NOT EXISTS posted_head (id INTEGER PRIMARY KEY CHECK (id = 0), body TEXT NOT NULL) STRICT;

CREATE TABLE IF NOT EXISTS posted_customers (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS posted_addresses (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    serial INTEGER NOT NULL UNIQUE, customer TEXT NOT NULL, seed INTEGER NOT NULL
) STRICT;
CREATE TABLE IF NOT EXISTS posted_balances (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    customer TEXT NOT NULL, asset INTEGER NOT NULL, amount TEXT NOT NULL, held TEXT NOT NULL
) STRICT;
CREATE TABLE IF NOT EXISTS posted_deposits (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;

CREATE TABLE IF NOT EXISTS posted_answers (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    changed INTEGER NOT NULL, customer TEXT, created_ms INTEGER, status TEXT
) STRICT;
CREATE INDEX IF NOT EXISTS posted_answers_by_time ON posted_answers (created_ms) WHERE created_ms IS NOT NULL;
CREATE INDEX IF NOT EXISTS posted_answers_by_customer ON posted_answers (customer, created_ms) WHERE customer IS NOT NULL;
CREATE TABLE IF NOT EXISTS posted_transfers (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS posted_received (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS posted_claims (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS posted_reviews (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    state TEXT NOT NULL, opened_ms INTEGER NOT NULL
) STRICT;
CREATE INDEX IF NOT EXISTS posted_reviews_by_state ON posted_reviews (state, opened_ms, id);
CREATE TABLE IF NOT EXISTS posted_token_spending (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS posted_settings (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS posted_bases (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS posted_chunks (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;

CREATE TABLE IF NOT EXISTS posted_entries (
    customer TEXT NOT NULL, ledger INTEGER NOT NULL, place INTEGER NOT NULL, close_time_ms INTEGER NOT NULL,
    asset INTEGER NOT NULL, amount TEXT NOT NULL, kind TEXT NOT NULL, ledger_payment TEXT NOT NULL,
    payment TEXT, counterparty TEXT, firm TEXT, reference TEXT NOT NULL, review TEXT,
    PRIMARY KEY (customer, ledger, place)
) STRICT;
CREATE INDEX IF NOT EXISTS posted_entries_by_time ON posted_entries (close_time_ms);
CREATE TABLE IF NOT EXISTS posted_events (ledger INTEGER PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE IF NOT EXISTS posted_alarms (ledger INTEGER NOT NULL, place INTEGER NOT NULL, body TEXT NOT NULL, PRIMARY KEY (ledger, place)) STRICT;

CREATE TABLE IF NOT EXISTS personal_details (
    id TEXT PRIMARY KEY, customer TEXT NOT NULL, ledger INTEGER NOT NULL, salt TEXT NOT NULL, details TEXT NOT NULL
) STRICT;
CREATE INDEX IF NOT EXISTS personal_details_by_customer ON personal_details (customer);
