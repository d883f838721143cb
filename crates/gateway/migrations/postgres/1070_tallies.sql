-- What tells whole books from a restore that is under way. `database/tallies.rs` adds the triggers.
--
-- A `--clean` restore of a backup from before this file leaves these in place, and this file then runs again.
DROP TABLE IF EXISTS tallies, admission;

-- How many rows each table has, and the sum of their hashes. Each server process adds to a part of its own, so that no
-- transaction waits for another here. Part 0 has what processes that have ended added.
CREATE TABLE tallies (
    name TEXT COLLATE "C" NOT NULL, part BIGINT NOT NULL, row_count BIGINT NOT NULL, hash_sum BIGINT NOT NULL,
    PRIMARY KEY (name, part)
) WITH (fillfactor = 20);

-- Each table as it was when the books were last found whole: its file, the transaction that last changed its trigger, and the
-- one that wrote this row. A logical restore copies these rows, but changes at least one of the three.
CREATE TABLE admission (
    name TEXT NOT NULL, file_node OID NOT NULL, trigger_made_by XID NOT NULL, written_by XID NOT NULL,
    id UUID PRIMARY KEY DEFAULT gen_random_uuid()
);

CREATE OR REPLACE FUNCTION books_are_admitted() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT COUNT(*) > 0 AND COUNT(*) = COUNT(*) FILTER (WHERE (
            SELECT made.xmin = trigger_made_by AND pg_relation_filenode(tgrelid) = file_node
            FROM pg_trigger AS made WHERE tgrelid = to_regclass(name) AND tgname = 'tally_insert'
        ))
        FROM admission WHERE xmin = written_by
    );
END $$;

CREATE OR REPLACE FUNCTION books_must_be_admitted() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
    IF NOT books_are_admitted() THEN
        RAISE 'the books'' tables have been replaced since they were checked' USING ERRCODE = '55T01';
    END IF;
    RETURN true;
END $$;

-- Runs after each statement. Its argument is the column that is hashed, if any.
CREATE OR REPLACE FUNCTION books_tally() RETURNS trigger LANGUAGE plpgsql SET search_path = '' AS $$
DECLARE
    new_rows BIGINT := 0; new_sum BIGINT := 0; old_rows BIGINT := 0; old_sum BIGINT := 0;
BEGIN
    PERFORM set_config('search_path', quote_ident(TG_TABLE_SCHEMA), true);
    IF current_setting('trellis.is_gateway', true) IS DISTINCT FROM 'on' THEN
        -- A restore brings its own tallies.
        IF to_regclass('admission') IS NULL OR NOT books_are_admitted() THEN
            RETURN NULL;
        END IF;
        -- Emptying a table is the first step of a restore.
        IF TG_OP = 'DELETE' AND current_query() !~* '\mwhere\M' AND TG_TABLE_NAME ~ '^(posted_|tallies)' THEN
            DELETE FROM admission;
            RETURN NULL;
        END IF;
        -- Every script of pg_dump turns row_security off.
        IF TG_OP = 'INSERT' AND (current_setting('row_security') = 'off' OR current_query() ~* '^\s*copy\M') THEN
            IF EXISTS (SELECT FROM added) THEN
                RAISE 'a gateway keeps books in this database, so no backup can be loaded on top of them'
                    USING HINT = 'Restore with --clean, or stop the gateways and load the backup into an empty database.';
            END IF;
        END IF;
    END IF;
    IF TG_TABLE_NAME = 'tallies' THEN
        RETURN NULL;
    END IF;
    IF TG_OP <> 'DELETE' THEN
        CASE TG_ARGV[0]
            WHEN 'body' THEN SELECT COUNT(*), COALESCE(SUM(hashtext(body)), 0) INTO new_rows, new_sum FROM added;
            WHEN 'id' THEN SELECT COUNT(*), COALESCE(SUM(hashtext(id)), 0) INTO new_rows, new_sum FROM added;
            ELSE SELECT COUNT(*) INTO new_rows FROM added;
        END CASE;
    END IF;
    IF TG_OP <> 'INSERT' THEN
        CASE TG_ARGV[0]
            WHEN 'body' THEN SELECT COUNT(*), COALESCE(SUM(hashtext(body)), 0) INTO old_rows, old_sum FROM removed;
            WHEN 'id' THEN SELECT COUNT(*), COALESCE(SUM(hashtext(id)), 0) INTO old_rows, old_sum FROM removed;
            ELSE SELECT COUNT(*) INTO old_rows FROM removed;
        END CASE;
    END IF;
    IF (new_rows, new_sum) <> (old_rows, old_sum) THEN
        INSERT INTO tallies VALUES (TG_TABLE_NAME, pg_backend_pid(), new_rows - old_rows, new_sum - old_sum)
        ON CONFLICT (name, part) DO UPDATE
        SET row_count = tallies.row_count + excluded.row_count, hash_sum = tallies.hash_sum + excluded.hash_sum;
    END IF;
    RETURN NULL;
END $$;

-- It is the one table without a primary key, and a publication would otherwise forbid to change its rows.
ALTER TABLE inquiries REPLICA IDENTITY FULL;
