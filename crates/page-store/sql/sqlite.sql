-- The private log. `postgres.sql` has the same tables, and says what they hold.

CREATE TABLE private_pages (name BLOB PRIMARY KEY, parents BLOB NOT NULL, body BLOB NOT NULL);
CREATE TABLE private_keys (
    page BLOB NOT NULL, place INTEGER NOT NULL, customer TEXT NOT NULL, made BLOB NOT NULL, contact BLOB NOT NULL, secret BLOB NOT NULL,
    PRIMARY KEY (page, place)
) WITHOUT ROWID;
CREATE INDEX private_keys_by_customer ON private_keys (customer);
CREATE TABLE private_endings (customer TEXT NOT NULL, at BLOB NOT NULL, contact BLOB NOT NULL, PRIMARY KEY (customer, at, contact)) WITHOUT ROWID;
CREATE TABLE private_blocks (id TEXT PRIMARY KEY, body BLOB NOT NULL);
CREATE INDEX private_blocks_owed ON private_blocks (id) WHERE body <> x'';
CREATE TABLE private_flights (id BLOB PRIMARY KEY, page BLOB NOT NULL, body BLOB NOT NULL);
CREATE TABLE private_twins (process INTEGER PRIMARY KEY, heard_ms INTEGER NOT NULL, in_step BLOB NOT NULL, reserved_ms INTEGER NOT NULL);
CREATE TABLE private_turn (id INTEGER PRIMARY KEY CHECK (id = 0), tips BLOB NOT NULL, pages INTEGER NOT NULL, promise BLOB NOT NULL);
INSERT INTO private_turn VALUES (0, x'', 0, zeroblob(16));
