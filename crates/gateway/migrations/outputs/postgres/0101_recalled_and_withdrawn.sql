-- 1 for a deposit that books in doubt have entered, and whose announcement they may have lost.
ALTER TABLE entries ADD COLUMN may_be_remittance BIGINT NOT NULL DEFAULT 0;

-- A digest of each token, partner and set of rules that a `gateway.toml` has had, and whether the last one had it.
CREATE TABLE grants (digest TEXT PRIMARY KEY, is_in_force BIGINT NOT NULL CHECK (is_in_force IN (0, 1)));
