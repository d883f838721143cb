-- What the database knows of the gateways' spare copies. `books/putting_back.rs` explains the first two tables.
--
-- A `--clean` restore of a backup from before this file leaves these in place, and this file then runs again.
DROP TABLE IF EXISTS spare_receipts, spare_marks, spares, moved_entries, owed_replays, erasure_bounds, erasure_times;

CREATE TABLE spare_receipts (id TEXT COLLATE "C" PRIMARY KEY);
CREATE TABLE spare_marks (source TEXT COLLATE "C" PRIMARY KEY, place BIGINT NOT NULL) WITH (fillfactor = 20);

-- When each gateway last ran, and how many of `finished_erasures` it had carried out in its spare copy.
CREATE TABLE spares (id TEXT COLLATE "C" PRIMARY KEY, seen_ms BIGINT NOT NULL, erasures BIGINT NOT NULL) WITH (fillfactor = 20);

-- Entries of the audit log that were put back under a new number, by the hash that they had.
CREATE TABLE moved_entries (hash TEXT COLLATE "C" PRIMARY KEY, sequence BIGINT NOT NULL);

-- The webhooks from `id` to `last_id` were asked for again before a restore. They may have no rows yet.
CREATE TABLE owed_replays (id TEXT COLLATE "C" NOT NULL, last_id TEXT COLLATE "C" NOT NULL, PRIMARY KEY (id, last_id));

-- The last entry of the audit log that an erasure must go through, once restored books post it.
CREATE TABLE erasure_bounds (customer TEXT COLLATE "C" NOT NULL, ledger BIGINT NOT NULL, last_entry BIGINT NOT NULL, PRIMARY KEY (customer, ledger));

-- When the ledger of each customer's last erasure closed.
CREATE TABLE erasure_times (customer TEXT COLLATE "C" PRIMARY KEY, close_time_ms BIGINT NOT NULL);
CREATE INDEX erasure_times_by_time ON erasure_times (close_time_ms);

-- That of the details of which the `rest` is left.
ALTER TABLE erased_details ADD COLUMN IF NOT EXISTS ledger BIGINT NOT NULL DEFAULT 0;
