-- See `../postgres`.
CREATE TABLE webhook_senders (id TEXT PRIMARY KEY, seen_ms INTEGER NOT NULL) STRICT;
