-- See the file of this name for PostgreSQL.

CREATE TABLE erased_details (id TEXT PRIMARY KEY, customer TEXT, rest TEXT) STRICT;
CREATE INDEX erased_details_by_customer ON erased_details (customer) WHERE customer IS NOT NULL;

ALTER TABLE erasures ADD COLUMN names TEXT NOT NULL DEFAULT '';

CREATE TRIGGER stay_erased BEFORE INSERT ON personal_details
WHEN EXISTS (SELECT 1 FROM erased_details WHERE id = NEW.id)
    OR EXISTS (SELECT 1 FROM erasures WHERE customer IN (NEW.customer, NEW.other_customer) AND ledger > NEW.ledger)
    OR EXISTS (SELECT 1 FROM finished_erasures WHERE customer IN (NEW.customer, NEW.other_customer) AND ledger > NEW.ledger)
BEGIN SELECT RAISE(IGNORE); END;
