-- What a partner said of each announced remittance, in JSON. It can be long, so it is kept apart from the rows that a
-- posting reads and changes.
CREATE TABLE particulars (
    reference TEXT COLLATE "C" PRIMARY KEY REFERENCES announcements ON DELETE CASCADE,
    particulars TEXT NOT NULL
);
INSERT INTO particulars SELECT reference, particulars FROM announcements;
ALTER TABLE announcements DROP COLUMN particulars;
