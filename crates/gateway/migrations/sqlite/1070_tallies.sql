-- See the file of this name for PostgreSQL.

CREATE TABLE tallies (
    name TEXT NOT NULL, part INTEGER NOT NULL, row_count INTEGER NOT NULL, hash_sum INTEGER NOT NULL,
    PRIMARY KEY (name, part)
) STRICT, WITHOUT ROWID;

-- SQLite has no hash function, so its triggers leave each text here. `change` is 1 if the row came, and -1 if it went.
CREATE TABLE untallied (name TEXT NOT NULL, change INTEGER NOT NULL, hashed TEXT NOT NULL) STRICT;

-- One row: the files that were last found whole, and how many transactions the main file had at the last write.
CREATE TABLE admission (id INTEGER PRIMARY KEY CHECK (id = 0), files TEXT NOT NULL, checkpointed INTEGER NOT NULL) STRICT;
