-- See `../postgres`.
CREATE TABLE posted_account_spending (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;

ALTER TABLE posted_entries ADD COLUMN account TEXT;
ALTER TABLE posted_refusals ADD COLUMN account TEXT;
ALTER TABLE posted_payouts ADD COLUMN account TEXT;
CREATE INDEX posted_entries_by_account ON posted_entries (account, ledger) WHERE account IS NOT NULL;
CREATE INDEX posted_refusals_by_account ON posted_refusals (account) WHERE account IS NOT NULL;
CREATE INDEX posted_payouts_by_account ON posted_payouts (account) WHERE account IS NOT NULL;
