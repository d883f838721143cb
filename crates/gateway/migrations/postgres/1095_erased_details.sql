-- A `--clean` restore of a backup from before this file leaves the table in place, and this file then runs again.
DROP TABLE IF EXISTS erased_details;

-- The hashes of the personal details that were erased. They tell those from details that were lost. A remittance within the
-- firm describes two customers, so the part about the other `customer` stays, as the `rest`.
CREATE TABLE erased_details (id TEXT COLLATE "C" PRIMARY KEY, customer TEXT COLLATE "C", rest TEXT);
CREATE INDEX erased_details_by_customer ON erased_details (customer) WHERE customer IS NOT NULL;

-- The names that the customer is known to have had, one on each line.
ALTER TABLE erasures ADD COLUMN IF NOT EXISTS names TEXT NOT NULL DEFAULT '';

-- Nothing writes erased details back, nor any that were read before their customer's erasure. An erasure takes the same lock
-- exclusively, so one of the two sees what the other has written.
CREATE OR REPLACE FUNCTION books_keep_erased() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(5526095);
    DELETE FROM personal_details WHERE id = ANY (ARRAY (
        SELECT id FROM added WHERE (
            SELECT true FROM erased_details AS it WHERE it.id = added.id
            UNION ALL
            SELECT true FROM erasures AS it WHERE it.customer = ANY (ARRAY[added.customer, added.other_customer]) AND it.ledger > added.ledger
            UNION ALL
            SELECT true FROM finished_erasures AS it WHERE it.customer = ANY (ARRAY[added.customer, added.other_customer]) AND it.ledger > added.ledger
            LIMIT 1
        )
    ));
    RETURN NULL;
END $$;

DROP TRIGGER IF EXISTS stay_erased ON personal_details;
CREATE TRIGGER stay_erased AFTER INSERT ON personal_details REFERENCING NEW TABLE AS added
    WHEN (current_setting('trellis.is_gateway', true) = 'on') EXECUTE FUNCTION books_keep_erased();
