-- The last ledger that a posting has begun on. Unlike a row, a sequence shows its value before the transaction commits.
CREATE SEQUENCE posting MINVALUE 0;
CREATE INDEX unowned_credits ON entries (reference) WHERE may_be_remittance = 1;
