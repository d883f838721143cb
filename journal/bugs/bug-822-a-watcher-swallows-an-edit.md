# Bug 822: a watcher swallowed an edit while its firm's validator was down

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** A firm sent the replacement of its dead validator through its own watcher. No ledger got it, and the idle network closed 32 ledgers a second.

**The cause.** The watcher handed the edit to another firm's validator, which took edits only from its own firm.

**The fix.** A validator takes edits from any member's watcher. It checks them as it does a client's, and the watcher's firm pays for the signatures.

**The test.** `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`.
