-- 1 for a seed that version 0.1.0 may have used. That version told a payment to several addresses of one customer whole.
ALTER TABLE seeds ADD COLUMN is_inherited BIGINT NOT NULL DEFAULT 1 CHECK (is_inherited IN (0, 1));
-- The parts that allowing a credit tells of, in JSON. Null if it is told whole.
ALTER TABLE reviews ADD COLUMN parts TEXT;
