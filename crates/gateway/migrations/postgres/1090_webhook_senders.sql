-- The gateways on this database that have a `[webhook]`. While there is any, a twin with none passes over no event.
CREATE TABLE IF NOT EXISTS webhook_senders (id TEXT COLLATE "C" PRIMARY KEY, seen_ms BIGINT NOT NULL);
