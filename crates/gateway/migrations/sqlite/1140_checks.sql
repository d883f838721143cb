-- See the file of this name for PostgreSQL.

CREATE TABLE unspared (id TEXT PRIMARY KEY) STRICT;
CREATE TABLE unchecked_customers (id TEXT PRIMARY KEY) STRICT;
CREATE TABLE erased_numbers (customer TEXT NOT NULL, bucket INTEGER NOT NULL, PRIMARY KEY (customer, bucket)) STRICT;
CREATE TABLE balance_checksum (id INTEGER PRIMARY KEY CHECK (id = 0), ledger INTEGER NOT NULL, masked TEXT NOT NULL) STRICT;
ALTER TABLE spares ADD COLUMN asked_ms INTEGER NOT NULL DEFAULT 0;
ALTER TABLE spares ADD COLUMN returned INTEGER NOT NULL DEFAULT 0;
