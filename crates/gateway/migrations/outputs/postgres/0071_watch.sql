-- How the gateways tell that these are not older books. It has one row, from the first time that it is needed.
CREATE TABLE watch (
    id BIGINT PRIMARY KEY CHECK (id = 1),
    -- Rises after each decision that the ledger cannot show, and before that decision is answered.
    decisions BIGINT NOT NULL DEFAULT 0 CHECK (decisions >= 0),
    -- The decisions up to this one came before a payment of the beacon that is in the ledger.
    marked BIGINT NOT NULL DEFAULT 0 CHECK (marked >= 0),
    -- How often a gateway has started without a witness, and how many of those starts a twin has vouched for.
    asked BIGINT NOT NULL DEFAULT 0 CHECK (asked >= 0),
    vouched BIGINT NOT NULL DEFAULT 0 CHECK (vouched >= 0),
    -- 1 once any gateway has had a witness for these books.
    witnessed BIGINT NOT NULL DEFAULT 0 CHECK (witnessed IN (0, 1))
);
