-- A `--clean` restore of a backup from before this file leaves this in place, and this file then runs again.
DROP TABLE IF EXISTS posted_takings;

-- What partners have sent today, for the limits of the terms.
CREATE TABLE posted_takings (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
