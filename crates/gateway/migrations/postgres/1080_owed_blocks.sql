-- Blocks of customers that have been asked for. One that has been posted keeps its row, so that a gateway which remembers it
-- can tell that from a row that a restore has lost.

CREATE TABLE IF NOT EXISTS owed_blocks (id TEXT COLLATE "C" PRIMARY KEY, body TEXT);
CREATE INDEX IF NOT EXISTS owed_blocks_unposted ON owed_blocks (id) WHERE body IS NOT NULL;
