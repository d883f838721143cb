-- See the file of the same name in ../postgres.

ALTER TABLE progress ADD COLUMN is_inherited INTEGER NOT NULL DEFAULT 0 CHECK (is_inherited IN (0, 1));
UPDATE progress SET is_inherited = 1;
