-- See the file of the same name in ../postgres.

ALTER TABLE seeds ADD COLUMN is_inherited INTEGER NOT NULL DEFAULT 1 CHECK (is_inherited IN (0, 1));
ALTER TABLE reviews ADD COLUMN parts TEXT;
