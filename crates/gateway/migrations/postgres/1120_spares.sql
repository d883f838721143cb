-- What the database knows of the gateways' spare copies. `books/putting_back.rs` explains the first two tables.
--
-- A `--clean` restore of a backup from before this file leaves these in place, and this file then runs again.
DROP TABLE IF EXISTS spare_receipts, spare_marks, spares, owed_replays, erasure_times;

CREATE TABLE spare_receipts (id TEXT COLLATE "C" PRIMARY KEY);
CREATE TABLE spare_marks (source TEXT COLLATE "C" PRIMARY KEY, place BIGINT NOT NULL) WITH (fillfactor = 20);

-- When each gateway last ran, and how many of `finished_erasures` it had carried out in its spare copy.
CREATE TABLE spares (id TEXT COLLATE "C" PRIMARY KEY, seen_ms BIGINT NOT NULL, erasures BIGINT NOT NULL) WITH (fillfactor = 20);

-- The webhooks from `id` to `last_id` were asked for again before a restore. They may have no rows yet.
CREATE TABLE owed_replays (id TEXT COLLATE "C" NOT NULL, last_id TEXT COLLATE "C" NOT NULL, PRIMARY KEY (id, last_id));

-- When the ledger of each customer's last erasure closed.
CREATE TABLE erasure_times (customer TEXT COLLATE "C" PRIMARY KEY, close_time_ms BIGINT NOT NULL);

-- That of the details of which the `rest` is left.
ALTER TABLE erased_details ADD COLUMN IF NOT EXISTS ledger BIGINT NOT NULL DEFAULT 0;
