-- Attaching a table waits for no reader, where creating it as a partition would wait for a report or for pg_dump.
DO $$
DECLARE
    parent TEXT;
BEGIN
    PERFORM FROM filled_cursor FOR UPDATE;
    FOREACH parent IN ARRAY ARRAY['filled_history', 'filled_entries', 'filled_payments'] LOOP
        EXECUTE format('CREATE TABLE %I (LIKE %I INCLUDING STORAGE)', parent || '_{part}', parent);
        EXECUTE format('ALTER TABLE %I ATTACH PARTITION %I FOR VALUES IN ({part})', parent, parent || '_{part}');
    END LOOP;
EXCEPTION WHEN duplicate_table THEN
END $$;
