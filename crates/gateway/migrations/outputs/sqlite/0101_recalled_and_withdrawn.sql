-- See the file of the same name in ../postgres.

ALTER TABLE entries ADD COLUMN may_be_remittance INTEGER NOT NULL DEFAULT 0;
CREATE TABLE grants (digest TEXT PRIMARY KEY, is_in_force INTEGER NOT NULL CHECK (is_in_force IN (0, 1))) STRICT;
