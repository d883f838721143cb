-- The books of an account. `sqlite.sql` has the same tables.
--
-- Every `posted_` table follows from the ledgers, so none has a constraint that a record could break. A `body` is a row of
-- trellis-books in Borsh and base64. The columns beside it repeat what SQL must search or add up.

-- One row. A transaction that saves ledgers locks it.
CREATE TABLE posted_head (id BIGINT PRIMARY KEY CHECK (id = 0), ledger BIGINT NOT NULL, body TEXT NOT NULL);
-- One row: the last ledger from which a gateway may have answered. The books may not have it yet.
CREATE TABLE promise (id BIGINT PRIMARY KEY CHECK (id = 0), ledger BIGINT NOT NULL, close_time_ms BIGINT NOT NULL);
-- One row: whose books these are, and the newest trust map and rulebook that seals have proved, each with its ledger.
CREATE TABLE network (
    id BIGINT PRIMARY KEY CHECK (id = 0), firm TEXT NOT NULL, gateway_key TEXT NOT NULL, genesis TEXT NOT NULL,
    trust TEXT NOT NULL, rulebook TEXT NOT NULL, rulebook_ledger BIGINT NOT NULL
);
CREATE TABLE assets (asset BIGINT PRIMARY KEY, code TEXT NOT NULL, decimals BIGINT NOT NULL);

CREATE TABLE posted_customers (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE posted_addresses (
    id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL,
    serial BIGINT NOT NULL UNIQUE, customer TEXT COLLATE "C" NOT NULL, seed BIGINT NOT NULL
);
-- The first 6 bytes of each of 1,024 addresses from that serial on, in base64 and in no order.
CREATE TABLE posted_address_blocks (serial BIGINT PRIMARY KEY, prefixes TEXT NOT NULL);
-- The id is the customer's, a space and the asset. Spare room in each page lets an update leave the index alone.
CREATE TABLE posted_balances (
    id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL,
    customer TEXT COLLATE "C" NOT NULL, asset BIGINT NOT NULL, amount NUMERIC NOT NULL, held NUMERIC NOT NULL
) WITH (fillfactor = 85);
CREATE TABLE posted_deposits (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL, outputs BIGINT NOT NULL);
-- Compressing a large body takes longer than writing it.
ALTER TABLE posted_deposits ALTER body SET STORAGE EXTERNAL;

-- A refusal has nothing but its id, its body and the ledger.
CREATE TABLE posted_answers (
    id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL,
    changed BIGINT NOT NULL, customer TEXT COLLATE "C", created_ms BIGINT, status TEXT
);
CREATE INDEX posted_answers_by_time ON posted_answers (created_ms) WHERE created_ms IS NOT NULL;
CREATE INDEX posted_answers_by_customer ON posted_answers (customer, created_ms) WHERE customer IS NOT NULL;
CREATE TABLE posted_transfers (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE posted_received (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE posted_claims (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE posted_reviews (
    id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL,
    state TEXT NOT NULL, opened_ms BIGINT NOT NULL
);
CREATE INDEX posted_reviews_by_state ON posted_reviews (state, opened_ms, id);
CREATE TABLE posted_token_spending (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE posted_settings (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE posted_bases (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE posted_chunks (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);

CREATE TABLE posted_entries (
    customer TEXT COLLATE "C" NOT NULL, ledger BIGINT NOT NULL, place BIGINT NOT NULL, close_time_ms BIGINT NOT NULL,
    asset BIGINT NOT NULL, amount NUMERIC NOT NULL, kind TEXT NOT NULL, ledger_payment TEXT NOT NULL,
    payment TEXT, counterparty TEXT, firm TEXT, reference TEXT NOT NULL, review TEXT, details TEXT COLLATE "C",
    -- In history from before the upgrade to accounts, the two entries of a trade share a place.
    PRIMARY KEY (customer, ledger, place, asset)
);
CREATE INDEX posted_entries_by_time ON posted_entries (close_time_ms);
-- All of a ledger's webhooks are in one row.
CREATE TABLE posted_events (ledger BIGINT PRIMARY KEY, events BIGINT NOT NULL, body TEXT NOT NULL);
ALTER TABLE posted_events ALTER body SET STORAGE EXTERNAL;
CREATE TABLE posted_alarms (ledger BIGINT NOT NULL, place BIGINT NOT NULL, body TEXT NOT NULL, PRIMARY KEY (ledger, place));

-- Names, phone numbers and the like, by the hash that records have of them. A restore can lose these. `ledger` is how far
-- the books had come when the row was written.
CREATE TABLE personal_details (
    id TEXT COLLATE "C" PRIMARY KEY, customer TEXT COLLATE "C" NOT NULL, ledger BIGINT NOT NULL, salt TEXT NOT NULL, details TEXT NOT NULL
);
CREATE INDEX personal_details_by_customer ON personal_details (customer);

-- Appends in flight, and the row that a gateway locks while it decides. A crash or a failover may empty both.
CREATE UNLOGGED TABLE flights (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL, ended BIGINT) WITH (vacuum_truncate = false);
ALTER TABLE flights ALTER body SET STORAGE EXTERNAL;
CREATE UNLOGGED TABLE turn (id BIGINT PRIMARY KEY, seen BIGINT NOT NULL);

-- While the books are rebuilt, the answers and customers that they had before.
CREATE TABLE former_rows (source TEXT NOT NULL, id TEXT COLLATE "C" NOT NULL, body TEXT NOT NULL, PRIMARY KEY (source, id));
