-- The keys whose decisions nobody may learn yet, since no mark of the beacon that stands for them has been applied. A
-- payment that is listed here is not sent, and does not expire.
CREATE TABLE withheld (
    id TEXT COLLATE "C" PRIMARY KEY,
    -- The request, and what was decided about it.
    outcome TEXT NOT NULL,
    -- The id of the beacon's payment that will release it, once one has been signed.
    mark TEXT COLLATE "C"
);

-- 1 for a payment that was still withheld when the books resumed after a restore. It counts as never made.
ALTER TABLE payments ADD COLUMN is_void BIGINT NOT NULL DEFAULT 0;

-- The hash of the rulebook that the row is from, which the posted ledgers may not have reached. And 1 if the asset can be
-- frozen. Both are NULL in older books, until those learn of a new rulebook.
ALTER TABLE assets ADD COLUMN from_rulebook TEXT;
ALTER TABLE assets ADD COLUMN freezable BIGINT;
