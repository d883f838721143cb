-- 1 if the output's review is held or was refused. It means nothing while the output has no review.
ALTER TABLE outputs ADD COLUMN is_stopped BIGINT NOT NULL DEFAULT 0 CHECK (is_stopped IN (0, 1));

-- An account's outputs come in three runs: those that are cleared, those that are being screened, and those that are
-- stopped. So choosing among the first reads none of the others. `STAGE` in books/coins.rs has the same expression.
DROP INDEX outputs_by_account;
CREATE INDEX outputs_by_account ON outputs (customer, asset, (CASE WHEN review IS NULL THEN 0 ELSE 1 + is_stopped END), amount);

UPDATE outputs SET is_stopped = 1 WHERE review IS NOT NULL AND (SELECT state FROM reviews WHERE id = review) <> 'screening';
