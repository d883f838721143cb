-- The account with which each sponsored partner first dealt. Its sponsor can certify another gateway under its name.
CREATE TABLE IF NOT EXISTS partner_accounts (firm TEXT COLLATE "C" PRIMARY KEY, address TEXT NOT NULL);

-- The last penalty of each desk that has not kept to a quote.
CREATE TABLE IF NOT EXISTS desk_penalties (desk TEXT COLLATE "C" PRIMARY KEY, length_ms BIGINT NOT NULL, until_ms BIGINT NOT NULL);
