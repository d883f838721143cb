-- See the file of the same name in ../postgres.

ALTER TABLE controls ADD COLUMN blocked_until_ms INTEGER CHECK (blocked_until_ms >= 0);
