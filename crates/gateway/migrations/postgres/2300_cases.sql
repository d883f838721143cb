-- A `--clean` restore of a backup from before this file leaves these in place, and this file then runs again.
DROP TABLE IF EXISTS posted_cases, posted_case_counts;

-- Recalls, in both directions.
CREATE TABLE posted_cases (
    id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL, direction TEXT NOT NULL, status TEXT NOT NULL, partner TEXT NOT NULL,
    reference TEXT COLLATE "C" NOT NULL, created_ms BIGINT NOT NULL, due_ms BIGINT NOT NULL, changed BIGINT NOT NULL
);
CREATE INDEX posted_cases_by_time ON posted_cases (created_ms, id);
CREATE INDEX posted_cases_by_status ON posted_cases (status, created_ms, id);
CREATE INDEX posted_cases_by_reference ON posted_cases (reference);
CREATE TABLE posted_case_counts (id TEXT COLLATE "C" PRIMARY KEY, body TEXT NOT NULL);
