# Bug 871: moving the books dropped a waiting block

**Who found it.** An independent test of the fix for [bug 421](bug-421-a-restart-forgot-a-block.md).

**How it showed.** A block waited in a stall. The gateway was stopped, and its books were moved to PostgreSQL. The customer then paid.

**The cause.** Beside SQLite, waiting blocks are in the `-flights` file, which `trellis gateway move` did not read.

**The fix.** It copies them too.

**The cost.** Nothing.

**The test.** `tests/gateway/waiting_blocks.test.js`, on books that move.
