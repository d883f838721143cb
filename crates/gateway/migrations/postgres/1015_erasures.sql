-- Erasures that are posted, and have been carried out in the audit log only up to `done_entry`.
CREATE TABLE erasures (
    customer TEXT COLLATE "C" NOT NULL, ledger BIGINT NOT NULL, phones TEXT NOT NULL, done_entry BIGINT NOT NULL, last_entry BIGINT NOT NULL,
    PRIMARY KEY (customer, ledger)
);

-- Those that have been carried out. A rebuild posts them again, and must not take them for new ones.
CREATE TABLE finished_erasures (customer TEXT COLLATE "C" NOT NULL, ledger BIGINT NOT NULL, PRIMARY KEY (customer, ledger));

-- A remittance within the firm describes two customers, and erasing either deletes its details.
ALTER TABLE personal_details ADD COLUMN other_customer TEXT COLLATE "C";
CREATE INDEX personal_details_by_other_customer ON personal_details (other_customer) WHERE other_customer IS NOT NULL;
