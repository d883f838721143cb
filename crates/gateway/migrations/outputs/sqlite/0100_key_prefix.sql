-- See the file of the same name in ../postgres.

ALTER TABLE progress ADD COLUMN key_prefix TEXT;
ALTER TABLE progress ADD COLUMN has_lost INTEGER NOT NULL DEFAULT 0 CHECK (has_lost IN (0, 1));
UPDATE progress SET has_lost = 1 WHERE doubted_ms IS NOT NULL;
