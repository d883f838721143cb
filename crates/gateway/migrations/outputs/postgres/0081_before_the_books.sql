-- The outputs of the genesis that have not been credited, in hexadecimal. Those with a customer are about to be.
CREATE TABLE first_outputs (
    number BIGINT PRIMARY KEY CHECK (number >= 0),
    address TEXT NOT NULL,
    output TEXT NOT NULL,
    customer TEXT
);
CREATE INDEX first_outputs_by_address ON first_outputs (address);
CREATE INDEX claimed_first_outputs ON first_outputs (number) WHERE customer IS NOT NULL;
ALTER TABLE progress ADD COLUMN chunks_read BIGINT NOT NULL DEFAULT 0 CHECK (chunks_read >= 0);

-- 1 once `frozen` also has the freezes from before the books began. Until then `thawed` has the thaws that they have posted.
ALTER TABLE progress ADD COLUMN knows_freezes BIGINT NOT NULL DEFAULT 0 CHECK (knows_freezes IN (0, 1));
CREATE TABLE thawed (
    asset BIGINT NOT NULL CHECK (asset >= 0),
    address TEXT NOT NULL,
    PRIMARY KEY (asset, address)
);
