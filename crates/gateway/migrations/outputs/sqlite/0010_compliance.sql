-- Holds, limits, refunds and the audit log. `../postgres` has the same tables and rules, and says what each is for.

CREATE TABLE reviews (
    id TEXT PRIMARY KEY,
    direction TEXT NOT NULL CHECK (direction IN ('in', 'out')),
    state TEXT NOT NULL CHECK (state IN ('screening', 'held', 'allowed', 'refused')),
    reason TEXT NOT NULL,
    proposal TEXT NOT NULL,
    token TEXT,
    idempotency_key TEXT,
    request_hash TEXT,
    resends INTEGER NOT NULL CHECK (resends IN (0, 1)),
    opened_ms INTEGER NOT NULL CHECK (opened_ms >= 0),
    due_ms INTEGER CHECK (due_ms >= 0),
    decided_by TEXT,
    decided_ms INTEGER CHECK (decided_ms >= 0),
    note TEXT,
    CONSTRAINT only_a_payment_has_a_request CHECK ((direction = 'out') = (request_hash IS NOT NULL)),
    CONSTRAINT nobody_approves_their_own_payment CHECK (state <> 'allowed' OR decided_by <> token)
) STRICT;
CREATE INDEX reviews_by_state ON reviews (state, opened_ms, id);
CREATE INDEX reviews_by_due ON reviews (direction, due_ms) WHERE due_ms IS NOT NULL;

ALTER TABLE outputs ADD COLUMN review TEXT;
CREATE INDEX outputs_by_review ON outputs (review) WHERE review IS NOT NULL;
ALTER TABLE entries ADD COLUMN review TEXT;

CREATE TABLE controls (
    customer TEXT PRIMARY KEY REFERENCES customers,
    blocked INTEGER NOT NULL CHECK (blocked IN (0, 1)),
    daily_limits TEXT NOT NULL
) STRICT;

CREATE TABLE spending (
    spender TEXT NOT NULL,
    asset INTEGER NOT NULL REFERENCES assets,
    day TEXT NOT NULL CHECK (day LIKE '____-__-__'),
    amount TEXT NOT NULL CHECK (amount GLOB '[1-9]*' AND amount NOT GLOB '*[^0-9]*' AND (length(amount), amount) <= (20, '18446744073709551615')),
    PRIMARY KEY (spender, asset)
) STRICT;

ALTER TABLE payments ADD COLUMN refund_of TEXT
    CONSTRAINT only_a_refund_names_a_remittance CHECK ((kind = 'refund') = (refund_of IS NOT NULL));
CREATE UNIQUE INDEX one_refund_is_sent ON payments (refund_of) WHERE refund_of IS NOT NULL AND status <> 'expired';

ALTER TABLE announcements ADD COLUMN senders_id TEXT;
ALTER TABLE announcements ADD COLUMN refund_of TEXT REFERENCES payments;
CREATE UNIQUE INDEX one_refund_is_received ON announcements (refund_of) WHERE refund_of IS NOT NULL AND ledger IS NOT NULL;

CREATE TABLE audit (
    sequence INTEGER PRIMARY KEY CHECK (sequence > 0),
    time_ms INTEGER NOT NULL CHECK (time_ms >= 0),
    actor TEXT NOT NULL,
    action TEXT NOT NULL,
    detail TEXT NOT NULL,
    hash TEXT NOT NULL
) STRICT;
