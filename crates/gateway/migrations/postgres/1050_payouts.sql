-- Payouts. Their rows are personal details, a thousand to each row of that table.

CREATE TABLE posted_payouts (
    id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL,
    customer TEXT COLLATE "C" NOT NULL, created_ms BIGINT NOT NULL, status TEXT NOT NULL, is_busy BIGINT NOT NULL
);
CREATE INDEX posted_payouts_by_time ON posted_payouts (created_ms, id);
CREATE INDEX posted_payouts_by_customer ON posted_payouts (customer, created_ms, id);
CREATE INDEX posted_payouts_by_status ON posted_payouts (status, created_ms, id);
CREATE INDEX posted_payouts_busy ON posted_payouts (created_ms) WHERE is_busy = 1;
CREATE TABLE posted_payout_parts (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);

-- Which gateway sends a payout's rows, and what they wait for, in JSON. It only spares twins from doing the same work.
CREATE TABLE payout_leases (id TEXT COLLATE "C" PRIMARY KEY, holder TEXT NOT NULL, renewed_ms BIGINT NOT NULL, delays TEXT NOT NULL);
