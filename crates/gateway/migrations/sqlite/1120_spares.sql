-- See the file of this name for PostgreSQL.

CREATE TABLE spare_receipts (id TEXT PRIMARY KEY) STRICT;
CREATE TABLE spare_marks (source TEXT PRIMARY KEY, place INTEGER NOT NULL) STRICT;
CREATE TABLE spares (id TEXT PRIMARY KEY, seen_ms INTEGER NOT NULL, erasures INTEGER NOT NULL) STRICT;
CREATE TABLE owed_replays (id TEXT NOT NULL, last_id TEXT NOT NULL, PRIMARY KEY (id, last_id)) STRICT;
CREATE TABLE erasure_times (customer TEXT PRIMARY KEY, close_time_ms INTEGER NOT NULL) STRICT;

ALTER TABLE erased_details ADD COLUMN ledger INTEGER NOT NULL DEFAULT 0;
