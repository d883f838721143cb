-- See the file of the same name in ../postgres.

CREATE TABLE fingerprints (
    whose TEXT PRIMARY KEY CHECK (whose IN ('own', 'lost')),
    version INTEGER NOT NULL CHECK (version >= 0),
    controls INTEGER NOT NULL CHECK (controls >= 0),
    settings INTEGER NOT NULL CHECK (settings >= 0)
) STRICT;

CREATE TABLE forgotten (
    customer TEXT NOT NULL,
    price TEXT NOT NULL,
    ledger_payment TEXT NOT NULL,
    signer TEXT NOT NULL,
    signature TEXT NOT NULL,
    PRIMARY KEY (customer, price, ledger_payment)
) STRICT;

CREATE TABLE witnesses (
    name TEXT PRIMARY KEY,
    seen_ms INTEGER NOT NULL CHECK (seen_ms >= 0),
    answered INTEGER NOT NULL CHECK (answered >= 0)
) STRICT;

ALTER TABLE watch ADD COLUMN founded_in TEXT;
ALTER TABLE watch ADD COLUMN seem_first INTEGER NOT NULL DEFAULT 0 CHECK (seem_first IN (0, 1));
CREATE TABLE examined (id TEXT PRIMARY KEY) STRICT;
