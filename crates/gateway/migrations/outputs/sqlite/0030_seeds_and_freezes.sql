-- See the file of the same name in ../postgres.

CREATE TABLE seeds (seed INTEGER PRIMARY KEY CHECK (seed > 0), gateway_key TEXT NOT NULL UNIQUE) STRICT;

ALTER TABLE customers ADD COLUMN seed INTEGER NOT NULL DEFAULT 0 CHECK (seed >= 0);
CREATE INDEX customers_by_seed ON customers (seed);
ALTER TABLE outputs ADD COLUMN seed INTEGER NOT NULL DEFAULT 0 CHECK (seed >= 0);
CREATE INDEX outputs_by_seed ON outputs (seed, number);

CREATE TABLE former_addresses (
    address TEXT PRIMARY KEY,
    id TEXT NOT NULL REFERENCES customers,
    seed INTEGER NOT NULL CHECK (seed >= 0)
) STRICT;
CREATE INDEX former_addresses_by_customer ON former_addresses (id);

CREATE VIEW addresses AS SELECT id, address, seed FROM customers UNION ALL SELECT id, address, seed FROM former_addresses;

ALTER TABLE assets ADD COLUMN freezers TEXT NOT NULL DEFAULT '';

CREATE TABLE frozen (
    asset INTEGER NOT NULL REFERENCES assets,
    address TEXT NOT NULL,
    PRIMARY KEY (asset, address)
) STRICT;
