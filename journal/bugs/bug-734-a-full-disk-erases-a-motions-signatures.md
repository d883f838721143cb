# Bug 734: a full disk erased a motion's signatures

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it showed.** `trust sign` or `recover sign` on a full disk. The file is left empty, and the signatures in it are gone.

**The cause.** The file was emptied, and then written.

**The fix.** Each of the four commands that add a signature writes a draft, and renames it over the file.

**The test.** `tests/operating/ordinary-mishaps-lose-nothing.test.js`, which fails on release 0.2.0.
