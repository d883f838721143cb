-- How many rescans have been posted.
ALTER TABLE progress ADD COLUMN rescans BIGINT NOT NULL DEFAULT 0 CHECK (rescans >= 0);
