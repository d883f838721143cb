# Bug 1746: a role's `statement_timeout` stopped the first start

**Who found it.** An independent test of set-ups that worked in release 0.2.0.

**How it showed.** With 800,000 customers and a limit of 100 ms, under which 0.2.0 served, the upgraded gateway tried for ever to open its books.

**The cause.** The check of the books reads each table in one statement. The gateway lifted its own time limit for that, but not the server's.

**The fix.** A transaction that goes through whole tables sets `statement_timeout` to one hour, which is the gateway's own limit for it. Other transactions keep the role's.

**The test** is in `tests/gateway/database_setups.test.js`, and failed before the fix. It reads the setting inside that transaction, and so depends on no time.
