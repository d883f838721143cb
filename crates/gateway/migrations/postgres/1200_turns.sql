-- A turn is one statement, which commits only if `token` is still that of the turn before. A crash or a failover may empty both tables.
DROP TABLE IF EXISTS flights, turn, last_turn, appends_in_flight;

CREATE UNLOGGED TABLE last_turn (
    id BIGINT PRIMARY KEY, number BIGINT NOT NULL, token BIGINT NOT NULL, reserved_by BIGINT NOT NULL, reserved_ms BIGINT NOT NULL
) WITH (vacuum_truncate = false);

CREATE UNLOGGED TABLE appends_in_flight (id TEXT COLLATE "C" PRIMARY KEY, turn BIGINT NOT NULL, token BIGINT NOT NULL, body TEXT NOT NULL)
WITH (vacuum_truncate = false);
ALTER TABLE appends_in_flight ALTER body SET STORAGE EXTERNAL;
