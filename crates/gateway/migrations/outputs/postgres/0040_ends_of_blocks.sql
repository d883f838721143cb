-- The last time at which the customer is known to have been blocked. The books may see a credit from before that later.
ALTER TABLE controls ADD COLUMN blocked_until_ms BIGINT CHECK (blocked_until_ms >= 0);
