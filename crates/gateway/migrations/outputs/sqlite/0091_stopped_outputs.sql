-- See the file of the same name in ../postgres.

ALTER TABLE outputs ADD COLUMN is_stopped INTEGER NOT NULL DEFAULT 0 CHECK (is_stopped IN (0, 1));
DROP INDEX outputs_by_account;
CREATE INDEX outputs_by_account ON outputs (customer, asset, (CASE WHEN review IS NULL THEN 0 ELSE 1 + is_stopped END), length(amount), amount);
UPDATE outputs SET is_stopped = 1 WHERE review IS NOT NULL AND (SELECT state FROM reviews WHERE id = review) <> 'screening';
