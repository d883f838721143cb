-- See the file of the same name in ../postgres.

CREATE TABLE withheld (id TEXT PRIMARY KEY, outcome TEXT NOT NULL, mark TEXT) STRICT;
ALTER TABLE payments ADD COLUMN is_void INTEGER NOT NULL DEFAULT 0;
ALTER TABLE assets ADD COLUMN from_rulebook TEXT;
ALTER TABLE assets ADD COLUMN freezable INTEGER;
