-- Waits until there is a version for every eighth balance, so that each page that it writes takes several. A hash join goes
-- through the balances in the order of their pages.
SET LOCAL enable_nestloop = off;
SET LOCAL enable_mergejoin = off;
SET LOCAL work_mem = '256MB';
SET LOCAL jit = off;
SET LOCAL statement_timeout = 0;
SET LOCAL trellis.has_folded = false;
DO $$
DECLARE
    folded BIGINT := (SELECT version FROM filled_fold FOR UPDATE SKIP LOCKED);
    newest BIGINT := (SELECT versions FROM filled_cursor);
    balances REAL := (SELECT reltuples FROM pg_class WHERE oid = 'filled_balances'::regclass);
BEGIN
    IF folded IS NULL OR newest - folded < GREATEST({least_versions}, balances / 8) THEN
        RETURN;
    END IF;
    -- Without statistics of these, the planner hashes the balances instead, and then writes their pages in random order.
    CREATE TEMPORARY TABLE latest ON COMMIT DROP AS
        SELECT DISTINCT ON (customer, asset) customer, asset, amount, held FROM filled_balance_versions
        WHERE version <= newest ORDER BY customer, asset, version DESC;
    ANALYZE pg_temp.latest;
    DELETE FROM filled_balance_versions WHERE version <= newest;
    WITH updated AS (
        UPDATE filled_balances AS kept SET amount = latest.amount, held = latest.held FROM pg_temp.latest
        WHERE (kept.customer, kept.asset) = (latest.customer, latest.asset) RETURNING kept.customer, kept.asset
    )
    INSERT INTO filled_balances SELECT asset, customer, amount, held FROM pg_temp.latest
    WHERE NOT EXISTS (SELECT FROM updated WHERE (updated.customer, updated.asset) = (latest.customer, latest.asset));
    UPDATE filled_fold SET version = newest;
    SET LOCAL trellis.has_folded = true;
END $$;
SELECT current_setting('trellis.has_folded')::boolean;
