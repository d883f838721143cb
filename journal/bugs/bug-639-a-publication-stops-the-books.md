# Bug 639: a publication stopped the books

**Found by** an independent test of connectors.

**How it showed.** After `CREATE PUBLICATION … FOR ALL TABLES` and one incoming remittance, no ledger was saved again.

**The cause.** `inquiries` has no primary key, so PostgreSQL forbade updating it.

**The fix.** It has `REPLICA IDENTITY FULL`.

**What it costs.** With logical decoding on, the log has that table's whole old rows.

**The test** is "a publication of all tables stops no save", in `tests/gateway/connections.test.js`.
