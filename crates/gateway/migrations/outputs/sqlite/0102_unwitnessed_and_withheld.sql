-- See the file of the same name in ../postgres.

ALTER TABLE watch ADD COLUMN unwitnessed INTEGER NOT NULL DEFAULT 0 CHECK (unwitnessed >= 0);
ALTER TABLE grants ADD COLUMN is_in_file INTEGER NOT NULL DEFAULT 0 CHECK (is_in_file IN (0, 1));
UPDATE grants SET is_in_file = is_in_force;
UPDATE progress SET has_lost = 1 WHERE EXISTS (SELECT 1 FROM alarms WHERE what NOT LIKE 'The books have moved%');
