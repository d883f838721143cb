-- See `../postgres`.
CREATE TABLE partner_accounts (firm TEXT PRIMARY KEY, address TEXT NOT NULL) STRICT;
CREATE TABLE desk_penalties (desk TEXT PRIMARY KEY, length_ms INTEGER NOT NULL, until_ms INTEGER NOT NULL) STRICT;
