# Bug 547: a report that was cut short passed for whole

**Who found it.** An independent test of connectors.

**How it showed.** Behind nginx, PostgreSQL restarted during a download. `report.csv` had the status 200 and a clean end, with 2,000 of 200,000 rows.

**The cause.** nginx asks in HTTP/1.0, where only a closed connection ends a body of unknown length.

**The fix.** For HTTP/1.0 the report is read first, and sent with its length.

**The cost.** Up to two such reports are in memory, and the first byte comes only once all is read.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
