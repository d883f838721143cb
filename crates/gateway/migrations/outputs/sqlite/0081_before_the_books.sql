-- See the file of the same name in ../postgres.

CREATE TABLE first_outputs (
    number INTEGER PRIMARY KEY CHECK (number >= 0),
    address TEXT NOT NULL,
    output TEXT NOT NULL,
    customer TEXT
) STRICT;
CREATE INDEX first_outputs_by_address ON first_outputs (address);
CREATE INDEX claimed_first_outputs ON first_outputs (number) WHERE customer IS NOT NULL;
ALTER TABLE progress ADD COLUMN chunks_read INTEGER NOT NULL DEFAULT 0 CHECK (chunks_read >= 0);

ALTER TABLE progress ADD COLUMN knows_freezes INTEGER NOT NULL DEFAULT 0 CHECK (knows_freezes IN (0, 1));
CREATE TABLE thawed (
    asset INTEGER NOT NULL CHECK (asset >= 0),
    address TEXT NOT NULL,
    PRIMARY KEY (asset, address)
) STRICT;
