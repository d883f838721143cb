-- The charter's least time between ledgers, which the firms can change. It is NULL until the books learn of a new rulebook.
ALTER TABLE progress ADD COLUMN ledger_ms BIGINT CHECK (ledger_ms >= 0);
