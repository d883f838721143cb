-- How many of `decisions` an operator's commands have counted since a gateway that was sure of the books last looked.
ALTER TABLE watch ADD COLUMN unwitnessed BIGINT NOT NULL DEFAULT 0 CHECK (unwitnessed >= 0);

-- Whether the last `gateway.toml` had it. If that file brought something back, it is in force only from `resume` on.
ALTER TABLE grants ADD COLUMN is_in_file BIGINT NOT NULL DEFAULT 0 CHECK (is_in_file IN (0, 1));
UPDATE grants SET is_in_file = is_in_force;

-- Version 0.1.0 kept no doubts with its alarms, and each but the one about a move may show a loss.
UPDATE progress SET has_lost = 1 WHERE EXISTS (SELECT 1 FROM alarms WHERE what NOT LIKE 'The books have moved%');
