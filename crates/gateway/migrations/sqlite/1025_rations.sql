-- What partners have been told of customers. `what` is 'look-up' or 'name', and the id is a keyed hash.
CREATE TABLE told (
    id TEXT PRIMARY KEY, firm TEXT NOT NULL, what TEXT NOT NULL, customer TEXT NOT NULL, told_ms INTEGER NOT NULL
) STRICT;
CREATE INDEX told_by_customer ON told (customer);
CREATE VIEW disclosed_names AS SELECT told_ms, firm, customer, what FROM told;

-- How much of a day's limit each of a partner's senders has used. The empty sender has the partner's total.
CREATE TABLE rations (
    firm TEXT NOT NULL, what TEXT NOT NULL, day INTEGER NOT NULL, sender TEXT NOT NULL,
    used INTEGER NOT NULL,
    PRIMARY KEY (firm, what, day, sender)
) STRICT;
