-- See the file of this name for PostgreSQL.

CREATE TABLE posted_payouts (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    customer TEXT NOT NULL, created_ms INTEGER NOT NULL, status TEXT NOT NULL, is_busy INTEGER NOT NULL
) STRICT;
CREATE INDEX posted_payouts_by_time ON posted_payouts (created_ms, id);
CREATE INDEX posted_payouts_by_customer ON posted_payouts (customer, created_ms, id);
CREATE INDEX posted_payouts_by_status ON posted_payouts (status, created_ms, id);
CREATE INDEX posted_payouts_busy ON posted_payouts (created_ms) WHERE is_busy = 1;
CREATE TABLE posted_payout_parts (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;

CREATE TABLE payout_leases (id TEXT PRIMARY KEY, holder TEXT NOT NULL, renewed_ms INTEGER NOT NULL, delays TEXT NOT NULL) STRICT;
