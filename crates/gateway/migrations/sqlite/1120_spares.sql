-- See the file of this name for PostgreSQL.

CREATE TABLE spare_receipts (id TEXT PRIMARY KEY) STRICT;
CREATE TABLE spare_marks (source TEXT PRIMARY KEY, place INTEGER NOT NULL) STRICT;
CREATE TABLE spares (id TEXT PRIMARY KEY, seen_ms INTEGER NOT NULL, erasures INTEGER NOT NULL) STRICT;
CREATE TABLE moved_entries (hash TEXT PRIMARY KEY, sequence INTEGER NOT NULL) STRICT;
CREATE TABLE owed_replays (id TEXT NOT NULL, last_id TEXT NOT NULL, PRIMARY KEY (id, last_id)) STRICT;
CREATE TABLE erasure_times (customer TEXT PRIMARY KEY, close_time_ms INTEGER NOT NULL) STRICT;
CREATE INDEX erasure_times_by_time ON erasure_times (close_time_ms);
CREATE TABLE erasure_bounds (customer TEXT NOT NULL, ledger INTEGER NOT NULL, last_entry INTEGER NOT NULL, PRIMARY KEY (customer, ledger)) STRICT;

ALTER TABLE erased_details ADD COLUMN ledger INTEGER NOT NULL DEFAULT 0;
