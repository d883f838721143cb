-- See `../postgres`.
CREATE TABLE posted_cases (
    id TEXT PRIMARY KEY, body TEXT NOT NULL, direction TEXT NOT NULL, status TEXT NOT NULL, partner TEXT NOT NULL,
    reference TEXT NOT NULL, created_ms INTEGER NOT NULL, due_ms INTEGER NOT NULL, changed INTEGER NOT NULL
) STRICT;
CREATE INDEX posted_cases_by_time ON posted_cases (created_ms, id);
CREATE INDEX posted_cases_by_status ON posted_cases (status, created_ms, id);
CREATE INDEX posted_cases_by_reference ON posted_cases (reference);
CREATE TABLE posted_case_counts (id TEXT PRIMARY KEY, body TEXT NOT NULL) STRICT;
