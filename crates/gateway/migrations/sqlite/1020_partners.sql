-- Who the payee's firm said that the payee is, in JSON. It comes after the sender's record, and so is outside its hash.
ALTER TABLE personal_details ADD COLUMN beneficiary TEXT;

-- The details of partners' remittances that may never be paid.
CREATE TABLE offers (id TEXT PRIMARY KEY, expires_ms INTEGER NOT NULL, body TEXT NOT NULL) STRICT;
CREATE INDEX offers_by_expiry ON offers (expires_ms);

-- Remittances that were posted with details that this database did not have.
CREATE TABLE recalls (
    details TEXT PRIMARY KEY, firm TEXT NOT NULL, customer TEXT NOT NULL,
    ledger INTEGER NOT NULL, reference TEXT NOT NULL, is_credit INTEGER NOT NULL,
    noted_ms INTEGER NOT NULL, attempts INTEGER NOT NULL, due_ms INTEGER NOT NULL
) STRICT;
CREATE INDEX recalls_by_due ON recalls (firm, due_ms, ledger);
CREATE INDEX recalls_by_reference ON recalls (reference);

-- Whom partners have asked about.
CREATE TABLE inquiries (
    firm TEXT NOT NULL, payee TEXT NOT NULL, customer TEXT, asked_ms INTEGER NOT NULL,
    paid INTEGER NOT NULL, is_offer INTEGER NOT NULL DEFAULT 0, is_told INTEGER NOT NULL DEFAULT 1,
    is_payout INTEGER NOT NULL DEFAULT 0, sender TEXT
) STRICT;
CREATE UNIQUE INDEX inquiries_by_payee ON inquiries (firm, payee, COALESCE(customer, ''));
-- New entries are spread over a day's pages, and so take the places of those that have been paid.
CREATE INDEX inquiries_unpaid_by_day ON inquiries (firm, (asked_ms / 86400000), payee) WHERE paid = 0;
CREATE INDEX inquiries_unpaid_by_customer ON inquiries (customer, firm) WHERE paid = 0;
CREATE VIEW disclosures AS SELECT asked_ms, firm, payee, customer, paid FROM inquiries;
