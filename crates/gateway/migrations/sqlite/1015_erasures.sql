-- Erasures that are posted, and have been carried out in the audit log only up to `done_entry`.
CREATE TABLE erasures (
    customer TEXT NOT NULL, ledger INTEGER NOT NULL, phones TEXT NOT NULL, done_entry INTEGER NOT NULL, last_entry INTEGER NOT NULL,
    PRIMARY KEY (customer, ledger)
);
