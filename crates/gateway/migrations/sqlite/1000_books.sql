-- See `postgres.sql`. An amount is decimal text, since it can pass 2^63.

CREATE TABLE posted_head (id INTEGER PRIMARY KEY CHECK (id = 0), ledger INTEGER NOT NULL, body TEXT NOT NULL);
-- One row: whose books these are, and the newest trust map and rulebook that seals have proved, each with its ledger.
CREATE TABLE network (
    id INTEGER PRIMARY KEY CHECK (id = 0), firm TEXT NOT NULL, gateway_key TEXT NOT NULL, genesis TEXT NOT NULL,
    trust TEXT NOT NULL, rulebook TEXT NOT NULL, rulebook_ledger INTEGER NOT NULL
);
CREATE TABLE assets (asset INTEGER PRIMARY KEY, code TEXT NOT NULL, decimals INTEGER NOT NULL);

CREATE TABLE posted_customers (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE posted_addresses (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    serial INTEGER NOT NULL UNIQUE, customer TEXT NOT NULL, seed INTEGER NOT NULL
) STRICT;
CREATE TABLE posted_address_blocks (serial INTEGER PRIMARY KEY, prefixes TEXT NOT NULL) STRICT;
CREATE TABLE posted_balances (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    customer TEXT NOT NULL, asset INTEGER NOT NULL, amount TEXT NOT NULL, held TEXT NOT NULL
) STRICT;
CREATE TABLE posted_deposits (id TEXT PRIMARY KEY, body TEXT NOT NULL, outputs INTEGER NOT NULL) STRICT;

CREATE TABLE posted_answers (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    changed INTEGER NOT NULL, customer TEXT, created_ms INTEGER, status TEXT
) STRICT;
CREATE INDEX posted_answers_by_time ON posted_answers (created_ms) WHERE created_ms IS NOT NULL;
CREATE INDEX posted_answers_by_customer ON posted_answers (customer, created_ms) WHERE customer IS NOT NULL;
CREATE TABLE posted_transfers (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE posted_received (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE posted_claims (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE posted_reviews (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    state TEXT NOT NULL, opened_ms INTEGER NOT NULL
) STRICT;
CREATE INDEX posted_reviews_by_state ON posted_reviews (state, opened_ms, id);
CREATE TABLE posted_token_spending (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE posted_settings (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE posted_bases (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
CREATE TABLE posted_chunks (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;

CREATE TABLE posted_entries (
    customer TEXT NOT NULL, ledger INTEGER NOT NULL, place INTEGER NOT NULL, close_time_ms INTEGER NOT NULL,
    asset INTEGER NOT NULL, amount TEXT NOT NULL, kind TEXT NOT NULL, ledger_payment TEXT NOT NULL,
    payment TEXT, counterparty TEXT, firm TEXT, reference TEXT NOT NULL, review TEXT, details TEXT,
    -- In history from before the upgrade to accounts, the two entries of a trade share a place.
    PRIMARY KEY (customer, ledger, place, asset)
) STRICT;
CREATE INDEX posted_entries_by_time ON posted_entries (close_time_ms);
CREATE TABLE posted_events (ledger INTEGER PRIMARY KEY, events INTEGER NOT NULL, body TEXT NOT NULL) STRICT;
CREATE TABLE posted_alarms (ledger INTEGER NOT NULL, place INTEGER NOT NULL, body TEXT NOT NULL, PRIMARY KEY (ledger, place)) STRICT;

CREATE TABLE personal_details (
    id TEXT PRIMARY KEY, customer TEXT NOT NULL, ledger INTEGER NOT NULL, salt TEXT NOT NULL, details TEXT NOT NULL
) STRICT;
CREATE INDEX personal_details_by_customer ON personal_details (customer);

-- While the books are rebuilt, the answers and customers that they had before.
CREATE TABLE former_rows (source TEXT NOT NULL, id TEXT NOT NULL, body TEXT NOT NULL, PRIMARY KEY (source, id));
