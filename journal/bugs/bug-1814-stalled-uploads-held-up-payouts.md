# Bug 1814: two stalled uploads held up all payouts

**Found by** an independent test: another customer's payout of one row waited 101 s.

**The cause.** A body with no stated length took 256 MiB of the 512 that all share, before its first byte.

**The fix.** An upload takes room as its bytes come, and gets `try_later` after 10 s without bytes or room. That also ends a deadlock of three large uploads that each hold a part.

**The test** is the last in `tests/gateway/payout_files.test.js`, which failed before.
