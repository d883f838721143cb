-- Holds, limits, refunds and the audit log. docs/compliance.md describes them.

-- A payment or a credit that waits for the screening service or for a person, or once did. A payment's review has the id
-- that the payment will have. While due_ms is set, the gateway has work to do on it.
CREATE TABLE reviews (
    id TEXT COLLATE "C" PRIMARY KEY,
    direction TEXT NOT NULL CHECK (direction IN ('in', 'out')),
    state TEXT NOT NULL CHECK (state IN ('screening', 'held', 'allowed', 'refused')),
    reason TEXT NOT NULL,
    proposal TEXT NOT NULL,
    token TEXT,
    idempotency_key TEXT,
    request_hash TEXT,
    -- Whether the gateway may send the request again by itself. Restored books may not.
    resends BIGINT NOT NULL CHECK (resends IN (0, 1)),
    opened_ms BIGINT NOT NULL CHECK (opened_ms >= 0),
    due_ms BIGINT CHECK (due_ms >= 0),
    decided_by TEXT,
    decided_ms BIGINT CHECK (decided_ms >= 0),
    note TEXT,
    CONSTRAINT only_a_payment_has_a_request CHECK ((direction = 'out') = (request_hash IS NOT NULL)),
    CONSTRAINT nobody_approves_their_own_payment CHECK (state <> 'allowed' OR decided_by <> token)
);
CREATE INDEX reviews_by_state ON reviews (state, opened_ms, id);
CREATE INDEX reviews_by_due ON reviews (direction, due_ms) WHERE due_ms IS NOT NULL;

-- An output cannot be spent while it names the review of the credit that brought it. An entry names it for ever.
ALTER TABLE outputs ADD COLUMN review TEXT COLLATE "C";
CREATE INDEX outputs_by_review ON outputs (review) WHERE review IS NOT NULL;
ALTER TABLE entries ADD COLUMN review TEXT;

-- daily_limits is a JSON object of amounts by asset code.
CREATE TABLE controls (
    customer TEXT COLLATE "C" PRIMARY KEY REFERENCES customers,
    blocked BIGINT NOT NULL CHECK (blocked IN (0, 1)),
    daily_limits TEXT NOT NULL
);

-- What each customer and each token has had signed on the last day on which it paid in that asset.
CREATE TABLE spending (
    spender TEXT COLLATE "C" NOT NULL,
    asset BIGINT NOT NULL REFERENCES assets INITIALLY DEFERRED,
    day TEXT NOT NULL CHECK (day LIKE '____-__-__'),
    amount NUMERIC(20) NOT NULL CHECK (amount BETWEEN 1 AND 18446744073709551615),
    PRIMARY KEY (spender, asset)
);

-- A refund that is sent names the announcement of the remittance that it returns.
ALTER TABLE payments ADD COLUMN refund_of TEXT COLLATE "C"
    CONSTRAINT only_a_refund_names_a_remittance CHECK ((kind = 'refund') = (refund_of IS NOT NULL));
CREATE UNIQUE INDEX one_refund_is_sent ON payments (refund_of) WHERE refund_of IS NOT NULL AND status <> 'expired';

-- The id that a remittance has at its sender's firm, and for a refund that is received, the payment that it returns.
ALTER TABLE announcements ADD COLUMN senders_id TEXT;
ALTER TABLE announcements ADD COLUMN refund_of TEXT COLLATE "C" REFERENCES payments;
CREATE UNIQUE INDEX one_refund_is_received ON announcements (refund_of) WHERE refund_of IS NOT NULL AND ledger IS NOT NULL;

-- Each hash covers its row and the hash before it, under a key that the database does not have.
CREATE TABLE audit (
    sequence BIGINT PRIMARY KEY CHECK (sequence > 0),
    time_ms BIGINT NOT NULL CHECK (time_ms >= 0),
    actor TEXT NOT NULL,
    action TEXT NOT NULL,
    detail TEXT NOT NULL,
    hash TEXT NOT NULL
);
