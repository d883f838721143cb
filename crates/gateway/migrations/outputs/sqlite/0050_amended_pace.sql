-- See the file of the same name in ../postgres.

ALTER TABLE progress ADD COLUMN ledger_ms INTEGER CHECK (ledger_ms >= 0);
