-- See `../postgres`.
CREATE TABLE posted_takings (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
