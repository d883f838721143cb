-- What partners have been told of customers. `what` is 'look-up' or 'name', and the id is a keyed hash.
CREATE TABLE told (
    id TEXT COLLATE "C" PRIMARY KEY, firm TEXT NOT NULL, what TEXT NOT NULL, customer TEXT COLLATE "C" NOT NULL, told_ms BIGINT NOT NULL
);
CREATE INDEX told_by_customer ON told (customer);
CREATE VIEW disclosed_names AS SELECT told_ms, firm, customer, what FROM told;

-- How much of a day's limit each of a partner's senders has used. The empty sender has the partner's total.
CREATE TABLE rations (
    firm TEXT COLLATE "C" NOT NULL, what TEXT COLLATE "C" NOT NULL, day BIGINT NOT NULL, sender TEXT COLLATE "C" NOT NULL,
    used BIGINT NOT NULL,
    PRIMARY KEY (firm, what, day, sender)
);
