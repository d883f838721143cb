-- See the file of the same name in ../postgres.

ALTER TABLE progress ADD COLUMN doubted_ledger INTEGER CHECK (doubted_ledger >= 0);
ALTER TABLE progress ADD COLUMN doubted_ms INTEGER CHECK (doubted_ms >= 0);
ALTER TABLE progress ADD COLUMN owed_rescans INTEGER NOT NULL DEFAULT 0 CHECK (owed_rescans >= 0);
CREATE TABLE sweep_targets (address TEXT PRIMARY KEY) STRICT;
CREATE TABLE seen_refunds (reference TEXT PRIMARY KEY) STRICT;
ALTER TABLE former_addresses ADD COLUMN left_at INTEGER CHECK (left_at >= 0);
CREATE INDEX unknown_spends ON entries (ledger) WHERE kind = 'unknown_spend';
ALTER TABLE progress ADD COLUMN rules TEXT;
