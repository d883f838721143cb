-- See the file of the same name in ../postgres.

ALTER TABLE progress ADD COLUMN rescans INTEGER NOT NULL DEFAULT 0 CHECK (rescans >= 0);
