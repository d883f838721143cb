# Bug 605: `rebuild` emptied the books, and hung in silence

**Who found it.** An independent test of a gateway's operation.

**How it showed.** Without the restart's file, or with no node up, it waited for ever with no output.

**The cause.** It deleted first, and its wait had no limit.

**The fix.** It first reads and proves every ledger since the opening (`rebuild/plan.rs`). After 30 s without progress it says why, and leaves the books as they are.

**What it costs.** The ledgers are downloaded twice.

**The test** is "books that cannot be filled again stay as they are" in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`.
