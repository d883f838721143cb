-- A running hash of the changes to customers, rates and reviews, which the beacon's marks carry. It has one row, from the
-- first change on.
CREATE TABLE changes (id BIGINT PRIMARY KEY CHECK (id = 1), digest BIGINT NOT NULL);

-- 1 for a payment from the beacon that was sent although no mark stood for its key.
ALTER TABLE outbox ADD COLUMN is_unmarked BIGINT NOT NULL DEFAULT 0;
