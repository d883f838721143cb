-- See the file of the same name in ../postgres.

CREATE TABLE changes (id INTEGER PRIMARY KEY CHECK (id = 1), digest INTEGER NOT NULL) STRICT;
