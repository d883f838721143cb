# Bug 625: a hung archive blocked other reads

**Who found it.** An independent test of the node operator's tools.

**How it showed.** S3 hung, and a client asked four times for a pruned ledger. Balances, new ledgers and receipts then got 503.

**The cause.** Each of those reads held one of the API's four workers for up to 120 s.

**The fix.** Only one worker waits for the archive for more than 3 s. While it does, other clients' reads of the archive fail at once. A limit of 3 s for all was rejected, since a slow archive could then serve nothing.

**What it costs, and what is left.** An archive that takes over 3 s for a request serves one client at a time, and the others get `try_later`.

That fix and its test gave way to those of [bug 1020](bug-1020-a-slow-archive-blocked-other-reads.md).
