-- Erasures that are posted, and have been carried out in the audit log only up to `done_entry`.
CREATE TABLE erasures (
    customer TEXT COLLATE "C" NOT NULL, ledger BIGINT NOT NULL, phones TEXT NOT NULL, done_entry BIGINT NOT NULL, last_entry BIGINT NOT NULL,
    PRIMARY KEY (customer, ledger)
);
