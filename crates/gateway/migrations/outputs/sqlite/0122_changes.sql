-- See the file of the same name in ../postgres.

CREATE TABLE changes (id INTEGER PRIMARY KEY CHECK (id = 1), digest INTEGER NOT NULL) STRICT;
ALTER TABLE outbox ADD COLUMN is_unmarked INTEGER NOT NULL DEFAULT 0;
