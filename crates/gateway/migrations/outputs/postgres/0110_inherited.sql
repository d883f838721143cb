-- 1 from the upgrade of books of version 0.1.0 until an operator has first answered for them. New books have no row yet.
ALTER TABLE progress ADD COLUMN is_inherited BIGINT NOT NULL DEFAULT 0 CHECK (is_inherited IN (0, 1));
UPDATE progress SET is_inherited = 1;
