-- A running hash of the changes to customers, rates and reviews, which the beacon's marks carry. It has one row, from the
-- first change on.
CREATE TABLE changes (id BIGINT PRIMARY KEY CHECK (id = 1), digest BIGINT NOT NULL);
