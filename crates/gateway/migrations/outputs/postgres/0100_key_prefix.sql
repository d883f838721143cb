-- What every new idempotency key must begin with, once the books have resumed after a restore.
ALTER TABLE progress ADD COLUMN key_prefix TEXT;
-- 1 if one of the alarms shows that the books have lost something, and not only that they cannot tell.
ALTER TABLE progress ADD COLUMN has_lost BIGINT NOT NULL DEFAULT 0 CHECK (has_lost IN (0, 1));
UPDATE progress SET has_lost = 1 WHERE doubted_ms IS NOT NULL;
