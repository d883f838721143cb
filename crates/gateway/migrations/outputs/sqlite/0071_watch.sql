-- See the file of the same name in ../postgres.

CREATE TABLE watch (
    id INTEGER PRIMARY KEY CHECK (id = 1),
    decisions INTEGER NOT NULL DEFAULT 0 CHECK (decisions >= 0),
    marked INTEGER NOT NULL DEFAULT 0 CHECK (marked >= 0),
    asked INTEGER NOT NULL DEFAULT 0 CHECK (asked >= 0),
    vouched INTEGER NOT NULL DEFAULT 0 CHECK (vouched >= 0),
    witnessed INTEGER NOT NULL DEFAULT 0 CHECK (witnessed IN (0, 1))
) STRICT;
