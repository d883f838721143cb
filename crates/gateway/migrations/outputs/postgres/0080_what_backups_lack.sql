-- Stands for the blocks, limits and settings: the books' `own`, and those that `lost` books are known to have had.
CREATE TABLE fingerprints (
    whose TEXT PRIMARY KEY CHECK (whose IN ('own', 'lost')),
    version BIGINT NOT NULL CHECK (version >= 0),
    controls BIGINT NOT NULL CHECK (controls >= 0),
    settings BIGINT NOT NULL CHECK (settings >= 0)
);

-- The unknown spends, with the first signature of each, by which their idempotency keys are recognised.
CREATE TABLE forgotten (
    customer TEXT NOT NULL,
    -- By how many units it lowered the customer's balance, in decimal.
    price TEXT NOT NULL,
    ledger_payment TEXT NOT NULL,
    signer TEXT NOT NULL,
    signature TEXT NOT NULL,
    PRIMARY KEY (customer, price, ledger_payment)
);

-- The witnesses of the gateways that may have decided something lately, and the last `watch.asked` that each has answered.
CREATE TABLE witnesses (
    name TEXT PRIMARY KEY,
    seen_ms BIGINT NOT NULL CHECK (seen_ms >= 0),
    answered BIGINT NOT NULL CHECK (answered >= 0)
);

-- Stands for the start of the machine since which the books were made.
ALTER TABLE watch ADD COLUMN founded_in TEXT;
-- 1 while the books are taken for their seed's first, and the customers for whom the ledger does not say otherwise.
ALTER TABLE watch ADD COLUMN seem_first BIGINT NOT NULL DEFAULT 0 CHECK (seem_first IN (0, 1));
CREATE TABLE examined (id TEXT PRIMARY KEY);
