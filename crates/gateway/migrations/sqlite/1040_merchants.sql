-- Payment requests, holds, and what finds refused keys and incoming payments. A `reference` is in hexadecimal.
--
-- SQLite has no statistics here. It takes the index that fits a filter only if that gives the whole order, so each ends in the id.

-- Only a hold has a payer. `ledger` and `place` say where the payee's entry is, if a remittance paid it.
CREATE TABLE posted_intents (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    kind TEXT NOT NULL, payer TEXT, payee TEXT NOT NULL, reference TEXT, status TEXT NOT NULL,
    created_ms INTEGER NOT NULL, expires_ms INTEGER NOT NULL, ledger INTEGER, place INTEGER
) STRICT;
CREATE INDEX posted_intents_by_time ON posted_intents (kind, created_ms, id);
CREATE INDEX posted_intents_by_status ON posted_intents (kind, status, created_ms, id);
CREATE INDEX posted_intents_by_payee ON posted_intents (payee, kind, created_ms, id);
CREATE INDEX posted_intents_by_payer ON posted_intents (payer, kind, created_ms, id) WHERE payer IS NOT NULL;
CREATE INDEX posted_intents_by_reference ON posted_intents (reference, kind, created_ms, id) WHERE reference IS NOT NULL;
CREATE INDEX posted_intents_by_expiry ON posted_intents (expires_ms) WHERE status = 'open';

-- Those from before the upgrade to accounts have the time 0.
CREATE TABLE posted_refusals (
    id TEXT PRIMARY KEY, body TEXT NOT NULL,
    customer TEXT, reference TEXT, code TEXT NOT NULL, refused_ms INTEGER NOT NULL
) STRICT;
CREATE INDEX posted_refusals_by_time ON posted_refusals (refused_ms, id);
CREATE INDEX posted_refusals_by_code ON posted_refusals (code, refused_ms, id);
CREATE INDEX posted_refusals_by_customer ON posted_refusals (customer, refused_ms, id) WHERE customer IS NOT NULL;
CREATE INDEX posted_refusals_by_reference ON posted_refusals (reference, refused_ms, id) WHERE reference IS NOT NULL;

-- A debit, a remittance and a payment with no reference add nothing to it.
CREATE INDEX posted_entries_by_reference ON posted_entries (reference, close_time_ms)
    WHERE reference <> '' AND length(reference) <= 128 AND kind IN ('deposit', 'transfer_received');
