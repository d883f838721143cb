-- Accounts of the firm's own core ledger.
--
-- A `--clean` restore of a backup from before this file leaves this table in place, and this file then runs again.
DROP TABLE IF EXISTS posted_account_spending;
CREATE TABLE posted_account_spending (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);

-- In a row that has one, `customer` is the pool. An erasure needs the indexes, which leave all other rows out.
ALTER TABLE posted_entries ADD COLUMN IF NOT EXISTS account TEXT COLLATE "C";
ALTER TABLE posted_refusals ADD COLUMN IF NOT EXISTS account TEXT COLLATE "C";
ALTER TABLE posted_payouts ADD COLUMN IF NOT EXISTS account TEXT COLLATE "C";
CREATE INDEX IF NOT EXISTS posted_entries_by_account ON posted_entries (account, ledger) WHERE account IS NOT NULL;
CREATE INDEX IF NOT EXISTS posted_refusals_by_account ON posted_refusals (account) WHERE account IS NOT NULL;
CREATE INDEX IF NOT EXISTS posted_payouts_by_account ON posted_payouts (account) WHERE account IS NOT NULL;
