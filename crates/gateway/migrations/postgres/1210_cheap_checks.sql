-- Checks that every transaction or every payment pays for. See journal/a-cheap-database.md.

-- All that the rows of `admission` say of the catalog, in one value. `database/guard.rs` explains its use.
ALTER TABLE admission ADD COLUMN IF NOT EXISTS digest BYTEA, ADD COLUMN IF NOT EXISTS in_schema NAME;

-- It is not immutable. It says so to be called only when a plan is made. An old snapshot may show a trigger that has been
-- changed since, and then there is no digest.
CREATE OR REPLACE FUNCTION books_digest(VARIADIC tables regclass[]) RETURNS bytea IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT sha256(string_agg(concat_ws(' ', place, tgrelid, pg_relation_filenode(tgrelid), made.xmin), ',' ORDER BY place)::bytea)
        FROM unnest(tables) WITH ORDINALITY AS listed (id, place) JOIN pg_trigger AS made ON tgrelid = id AND tgname = 'tally_insert'
        HAVING bool_and(made.xmax = '0')
    );
END $$;

CREATE INDEX IF NOT EXISTS erasures_by_ledger ON erasures (ledger);
CREATE INDEX IF NOT EXISTS finished_erasures_by_ledger ON finished_erasures (ledger);

-- As before, but it looks for an erasure of each row's customers only if there is any that is later than a row.
CREATE OR REPLACE FUNCTION books_keep_erased() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(5526095);
    PERFORM FROM (SELECT array_agg(id) AS ids, MIN(ledger) AS oldest FROM added) AS new_rows
    WHERE (SELECT MAX(ledger) FROM erasures) > oldest OR (SELECT MAX(ledger) FROM finished_erasures) > oldest
        OR (SELECT true FROM erased_details WHERE id = ANY (ids) LIMIT 1);
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    PERFORM set_config('trellis.may_have_kept_out', 'on', true);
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
