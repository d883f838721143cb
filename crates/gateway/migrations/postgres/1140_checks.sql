-- A `--clean` restore of a backup from before this file leaves these in place, and this file then runs again.
DROP TABLE IF EXISTS unspared, unchecked_customers, erased_numbers, balance_checksum;

-- See `books/adopting.rs`.
CREATE TABLE unspared (id TEXT COLLATE "C" PRIMARY KEY);

-- See `forgotten_keys.rs`.
CREATE TABLE unchecked_customers (id TEXT COLLATE "C" PRIMARY KEY);

-- See `books/erased_numbers.rs`.
CREATE TABLE erased_numbers (customer TEXT COLLATE "C" NOT NULL, bucket BIGINT NOT NULL, PRIMARY KEY (customer, bucket));

-- See `books/checksum.rs`.
CREATE TABLE balance_checksum (id BIGINT PRIMARY KEY CHECK (id = 0), ledger BIGINT NOT NULL, masked TEXT NOT NULL) WITH (fillfactor = 20);

-- See `books/recalling_spares.rs`.
ALTER TABLE spares ADD COLUMN IF NOT EXISTS asked_ms BIGINT NOT NULL DEFAULT 0, ADD COLUMN IF NOT EXISTS returned BIGINT NOT NULL DEFAULT 0;
