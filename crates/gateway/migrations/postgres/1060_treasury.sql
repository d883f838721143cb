-- Funding and redemption orders. A `bank_reference` is in hexadecimal.

CREATE TABLE posted_treasury_orders (
    id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL,
    kind TEXT NOT NULL, status TEXT NOT NULL, partner TEXT NOT NULL, bank_reference TEXT COLLATE "C" NOT NULL, created_ms BIGINT NOT NULL
);
CREATE INDEX posted_treasury_orders_by_time ON posted_treasury_orders (created_ms, id);
CREATE INDEX posted_treasury_orders_by_status ON posted_treasury_orders (status, created_ms, id);
CREATE INDEX posted_treasury_orders_by_reference ON posted_treasury_orders (bank_reference, created_ms, id);
