-- See the file of this name for PostgreSQL.

ALTER TABLE personal_details ADD COLUMN phone TEXT;
CREATE INDEX personal_details_by_phone ON personal_details (phone) WHERE phone IS NOT NULL;

CREATE TABLE lost_details (customer TEXT PRIMARY KEY, id TEXT NOT NULL) STRICT;

CREATE TABLE review_work (id TEXT NOT NULL, state TEXT NOT NULL, due_ms INTEGER NOT NULL, PRIMARY KEY (id, state)) STRICT;
CREATE INDEX review_work_by_due ON review_work (due_ms);

CREATE TABLE audit (
    sequence INTEGER PRIMARY KEY CHECK (sequence > 0), time_ms INTEGER NOT NULL CHECK (time_ms >= 0),
    actor TEXT NOT NULL, action TEXT NOT NULL, detail TEXT NOT NULL, hash TEXT NOT NULL
) STRICT;
