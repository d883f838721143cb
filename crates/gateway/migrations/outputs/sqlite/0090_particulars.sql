-- See the file of the same name in ../postgres.

CREATE TABLE particulars (
    reference TEXT PRIMARY KEY REFERENCES announcements ON DELETE CASCADE,
    particulars TEXT NOT NULL
) STRICT;
INSERT INTO particulars SELECT reference, particulars FROM announcements;
ALTER TABLE announcements DROP COLUMN particulars;
