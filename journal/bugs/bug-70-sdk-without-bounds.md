# Bug 70: the SDK could not open a large journal, and read replies of any size

**How it showed.** A journal of 587 MB did not open. By reading, a node could send the SDK a reply without end, and `trellis wallet frozen`
pages without end.

**The cause.** The journal was decoded as one string, which can hold 512 MiB. Nothing counted a reply's bytes, or the pages.

**The fix.** The journal is read a line at a time. A reply ends at 64 MiB, as in the Rust client. `frozen` stops at a page that is not full,
or at the 65,536 owners that a ledger allows.

**The test.** `tests/wallets/the_sdk_reads_what_is_there.test.js`. Its three tests of this failed before, and pass now.

**The cost.** None. `FileJournal` still holds all its records in memory.
