-- What must be made good before books with an alarm pay again. All three are cleared with the alarms.
-- The last ledger up to which the books are known to be whole.
ALTER TABLE progress ADD COLUMN doubted_ledger BIGINT CHECK (doubted_ledger >= 0);
-- Until when other books may have signed payments.
ALTER TABLE progress ADD COLUMN doubted_ms BIGINT CHECK (doubted_ms >= 0);
-- How often the books have learned of addresses too late for the ledgers after `doubted_ledger`.
ALTER TABLE progress ADD COLUMN owed_rescans BIGINT NOT NULL DEFAULT 0 CHECK (owed_rescans >= 0);

-- Where sweeps that the books did not make took money. Each must become a customer's address, or a seed is missing.
CREATE TABLE sweep_targets (address TEXT PRIMARY KEY);

-- Received remittances whose refund the ledger showed while an alarm stood.
CREATE TABLE seen_refunds (reference TEXT PRIMARY KEY);

-- The books did not know the customer's address under the next seed when they posted this ledger and those before it.
ALTER TABLE former_addresses ADD COLUMN left_at BIGINT CHECK (left_at >= 0);

CREATE INDEX unknown_spends ON entries (ledger) WHERE kind = 'unknown_spend';

-- Stands for the [compliance] section of the gateway that started last. A gateway with another decides nothing.
ALTER TABLE progress ADD COLUMN rules TEXT;
