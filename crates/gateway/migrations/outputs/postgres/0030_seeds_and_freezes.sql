-- Seeds after the first, and issuers' freezes. docs/compliance.md describes them.

-- The first seed has the number 0, and is known by the owner's gateway_key. Customers belong at the highest.
CREATE TABLE seeds (seed BIGINT PRIMARY KEY CHECK (seed > 0), gateway_key TEXT NOT NULL UNIQUE);

-- The seed that a customer's address, or an output's owner, comes from.
ALTER TABLE customers ADD COLUMN seed BIGINT NOT NULL DEFAULT 0 CHECK (seed >= 0);
CREATE INDEX customers_by_seed ON customers (seed);
ALTER TABLE outputs ADD COLUMN seed BIGINT NOT NULL DEFAULT 0 CHECK (seed >= 0);
CREATE INDEX outputs_by_seed ON outputs (seed, number);

-- A customer's address under each seed before its own. They are credited for ever.
CREATE TABLE former_addresses (
    address TEXT COLLATE "C" PRIMARY KEY,
    id TEXT COLLATE "C" NOT NULL REFERENCES customers,
    seed BIGINT NOT NULL CHECK (seed >= 0)
);
CREATE INDEX former_addresses_by_customer ON former_addresses (id);

CREATE VIEW addresses AS SELECT id, address, seed FROM customers UNION ALL SELECT id, address, seed FROM former_addresses;

-- The addresses that can freeze the asset by themselves, with spaces between them.
ALTER TABLE assets ADD COLUMN freezers TEXT NOT NULL DEFAULT '';

-- Every address that the books have seen frozen and not thawed, since its customer may be imported later.
CREATE TABLE frozen (
    asset BIGINT NOT NULL REFERENCES assets,
    address TEXT COLLATE "C" NOT NULL,
    PRIMARY KEY (asset, address)
);
