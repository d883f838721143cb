-- The private log. A name is a page's height and 16 random bytes, and an epoch is a ledger's close time and its number.

CREATE TABLE private_pages (name BYTEA PRIMARY KEY, parents BYTEA NOT NULL, body BYTEA NOT NULL);
-- Ciphertext cannot be compressed.
ALTER TABLE private_pages ALTER body SET STORAGE EXTERNAL;

-- `contact` is the hash of a profile's details, or empty.
CREATE TABLE private_keys (
    page BYTEA NOT NULL, place INT NOT NULL, customer TEXT COLLATE "C" NOT NULL, made BYTEA NOT NULL, contact BYTEA NOT NULL,
    secret BYTEA NOT NULL, PRIMARY KEY (page, place)
);
CREATE INDEX private_keys_by_customer ON private_keys (customer);
CREATE TABLE private_endings (customer TEXT COLLATE "C" NOT NULL, at BYTEA NOT NULL, contact BYTEA NOT NULL, PRIMARY KEY (customer, at, contact));

-- A block that is forgiven has an empty body, so that a page which comes back late cannot owe it again.
CREATE TABLE private_blocks (id TEXT COLLATE "C" PRIMARY KEY, body BYTEA NOT NULL);
CREATE INDEX private_blocks_owed ON private_blocks (id) WHERE body <> '';

-- A crash or a failover may empty these two. A call that writes nothing else waits for no sync.
CREATE UNLOGGED TABLE private_flights (id BYTEA PRIMARY KEY, page BYTEA NOT NULL, body BYTEA NOT NULL) WITH (vacuum_truncate = false);
ALTER TABLE private_flights ALTER body SET STORAGE EXTERNAL;
CREATE UNLOGGED TABLE private_twins (
    process BIGINT PRIMARY KEY, heard_ms BIGINT NOT NULL, in_step BYTEA NOT NULL, reserved_ms BIGINT NOT NULL
) WITH (vacuum_truncate = false, fillfactor = 10);

-- One row. `tips` are names one after another, the lowest first.
CREATE TABLE private_turn (id INT PRIMARY KEY CHECK (id = 0), tips BYTEA NOT NULL, pages BIGINT NOT NULL, promise BYTEA NOT NULL);
INSERT INTO private_turn VALUES (0, '', 0, decode(repeat('00', 16), 'hex'));

CREATE TYPE private_entry AS (
    name BYTEA, parents BYTEA, body BYTEA,
    key_customers TEXT[], key_epochs BYTEA[], key_contacts BYTEA[], key_secrets BYTEA[],
    ending_customers TEXT[], ending_epochs BYTEA[], ending_contacts BYTEA[],
    block_ids TEXT[], blocks BYTEA[], flight_ids BYTEA[], flights BYTEA[]
);

-- Another server has another start, and a restore makes new files. It makes a table's primary key only after its rows, so this
-- fails while a restore is under way. With an argument, it fails unless it would return that.
CREATE FUNCTION private_incarnation(expected BYTEA) RETURNS BYTEA LANGUAGE plpgsql STABLE AS $$
DECLARE
    present BYTEA := decode(md5(extract(epoch FROM pg_postmaster_start_time())::text
        || ' ' || pg_relation_filenode(to_regclass('private_pages_pkey')) || ' ' || pg_relation_filenode(to_regclass('private_keys_pkey'))
        || ' ' || pg_relation_filenode(to_regclass('private_endings_pkey')) || ' ' || pg_relation_filenode(to_regclass('private_blocks_pkey'))
        || ' ' || pg_relation_filenode(to_regclass('private_turn_pkey'))), 'hex');
BEGIN
    IF present IS NULL OR present <> expected THEN
        RAISE 'the private log is being restored, or has just been';
    END IF;
    RETURN present;
END $$;

CREATE FUNCTION private_insert(entry private_entry) RETURNS VOID LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM private_turn FOR UPDATE;
    INSERT INTO private_pages VALUES (entry.name, entry.parents, entry.body) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    UPDATE private_turn SET pages = pages + 1, tips = CASE WHEN tips = entry.parents THEN entry.name ELSE (
        SELECT string_agg(tip, '' ORDER BY tip) FROM (
            SELECT substring(tips FROM at FOR 24) FROM generate_series(1, length(tips), 24) AS at
            EXCEPT SELECT substring(entry.parents FROM at FOR 24) FROM generate_series(1, length(entry.parents), 24) AS at
            UNION SELECT entry.name
        ) AS left_over (tip)
    ) END;
    IF cardinality(entry.flights) > 0 THEN
        INSERT INTO private_flights SELECT id, entry.name, body FROM unnest(entry.flight_ids, entry.flights) AS new (id, body)
        ON CONFLICT (id) DO UPDATE SET page = excluded.page, body = excluded.body;
    END IF;
    FOR nth IN 1 .. cardinality(entry.ending_customers) LOOP
        INSERT INTO private_endings VALUES (entry.ending_customers[nth], entry.ending_epochs[nth], entry.ending_contacts[nth])
        ON CONFLICT DO NOTHING;
        DELETE FROM private_keys
        WHERE customer = entry.ending_customers[nth] AND made < entry.ending_epochs[nth] AND entry.ending_contacts[nth] IN ('', contact);
    END LOOP;
    IF cardinality(entry.key_customers) > 0 THEN
        INSERT INTO private_keys
        SELECT entry.name, place, customer, made, contact, secret
        FROM unnest(entry.key_customers, entry.key_epochs, entry.key_contacts, entry.key_secrets)
             WITH ORDINALITY AS new (customer, made, contact, secret, place)
        WHERE (SELECT 1 FROM private_endings AS ending
               WHERE ending.customer = new.customer AND new.made < ending.at AND ending.contact IN ('', new.contact) LIMIT 1) IS NULL
        ON CONFLICT DO NOTHING;
    END IF;
    FOR nth IN 1 .. cardinality(entry.block_ids) LOOP
        INSERT INTO private_blocks VALUES (entry.block_ids[nth], entry.blocks[nth])
        ON CONFLICT (id) DO UPDATE SET body = '' WHERE excluded.body = '';
    END LOOP;
END $$;

-- Its reply is small. PostgreSQL commits only after it has sent a reply, so a large one would let a frozen gateway hold the lock.
CREATE FUNCTION private_call(
    me BIGINT, my_step BYTEA, wants_turn BOOLEAN, my_promise BYTEA, ended_flights BYTEA[], reservation_ms BIGINT, entry private_entry,
    OUT incarnation BYTEA, OUT turn private_turn, OUT is_inserted BOOLEAN, OUT may_write BOOLEAN, OUT owed BYTEA[],
    OUT twins BIGINT[], OUT silences BIGINT[], OUT steps BYTEA[]
) LANGUAGE plpgsql AS $$
DECLARE
    now_ms BIGINT;
BEGIN
    incarnation := private_incarnation(NULL);
    -- A crash of one backend keeps the incarnation, so it must lose no commit.
    IF current_setting('synchronous_commit') = 'off' THEN
        SET LOCAL synchronous_commit = on;
    END IF;
    IF entry.name IS NOT NULL OR cardinality(ended_flights) > 0 THEN
        PERFORM FROM private_turn FOR UPDATE;
        DELETE FROM private_flights WHERE id = ANY (ended_flights);
        DELETE FROM private_twins WHERE heard_ms < extract(epoch FROM now()) * 1000 - 60000 AND process <> me;
    END IF;
    UPDATE private_turn SET promise = my_promise WHERE promise < my_promise;
    SELECT * INTO STRICT turn FROM private_turn;
    now_ms := extract(epoch FROM clock_timestamp()) * 1000;
    -- Twins that a crash has made it forget may still run. This row stands for them, so that an erasure waits until they have called.
    IF NOT EXISTS (SELECT FROM private_twins) THEN
        INSERT INTO private_twins VALUES (0, now_ms, '\x00', 0) ON CONFLICT DO NOTHING;
    END IF;
    -- If two reserve at once, the first reservation to run out counts. One from before the clock was set back counts for nothing.
    may_write := COALESCE((
        SELECT process = me FROM private_twins
        WHERE reserved_ms > now_ms AND reserved_ms <= now_ms + 2 * reservation_ms AND (process <> me OR wants_turn)
        ORDER BY reserved_ms, process LIMIT 1
    ), true);
    is_inserted := COALESCE(may_write AND entry.parents = turn.tips, false);
    IF is_inserted THEN
        PERFORM private_insert(entry);
        SELECT * INTO turn FROM private_turn;
    END IF;
    INSERT INTO private_twins AS old
    VALUES (me, now_ms, my_step, CASE WHEN wants_turn AND may_write AND NOT is_inserted THEN now_ms + reservation_ms ELSE 0 END)
    ON CONFLICT (process) DO UPDATE SET heard_ms = now_ms, in_step = my_step,
        reserved_ms = CASE WHEN old.reserved_ms > now_ms THEN LEAST(old.reserved_ms, excluded.reserved_ms) ELSE excluded.reserved_ms END;
    SELECT ARRAY(SELECT body FROM private_blocks WHERE body <> '' ORDER BY id),
           COALESCE(array_agg(process), '{}'), COALESCE(array_agg(now_ms - heard_ms), '{}'), COALESCE(array_agg(in_step), '{}')
    INTO owed, twins, silences, steps FROM private_twins WHERE process <> me;
END $$;
