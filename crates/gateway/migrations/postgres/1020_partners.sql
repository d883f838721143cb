-- Who the payee's firm said that the payee is, in JSON. It comes after the sender's record, and so is outside its hash.
ALTER TABLE personal_details ADD COLUMN beneficiary TEXT;

-- The details of partners' remittances that may never be paid.
CREATE TABLE offers (id TEXT COLLATE "C" PRIMARY KEY, expires_ms BIGINT NOT NULL, body TEXT NOT NULL);
CREATE INDEX offers_by_expiry ON offers (expires_ms);

-- Remittances that were posted with details that this database did not have.
CREATE TABLE recalls (
    details TEXT COLLATE "C" PRIMARY KEY, firm TEXT COLLATE "C" NOT NULL, customer TEXT COLLATE "C" NOT NULL,
    ledger BIGINT NOT NULL, reference TEXT NOT NULL, is_credit BIGINT NOT NULL,
    noted_ms BIGINT NOT NULL, attempts BIGINT NOT NULL, due_ms BIGINT NOT NULL
);
CREATE INDEX recalls_by_due ON recalls (firm, due_ms, ledger);
CREATE INDEX recalls_by_reference ON recalls (reference);

-- Whom partners have asked about.
CREATE TABLE inquiries (
    firm TEXT COLLATE "C" NOT NULL, payee TEXT COLLATE "C" NOT NULL, customer TEXT COLLATE "C", asked_ms BIGINT NOT NULL,
    paid BIGINT NOT NULL, is_offer BIGINT NOT NULL DEFAULT 0, is_told BIGINT NOT NULL DEFAULT 1,
    is_payout BIGINT NOT NULL DEFAULT 0, sender TEXT COLLATE "C"
);
CREATE UNIQUE INDEX inquiries_by_payee ON inquiries (firm, payee, COALESCE(customer, ''));
-- New entries are spread over a day's pages, and so take the places of those that have been paid.
CREATE INDEX inquiries_unpaid_by_day ON inquiries (firm, (asked_ms / 86400000), payee) WHERE paid = 0;
CREATE INDEX inquiries_unpaid_by_customer ON inquiries (customer, firm) WHERE paid = 0;
CREATE VIEW disclosures AS SELECT asked_ms, firm, payee, customer, paid FROM inquiries;
