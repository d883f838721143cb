# Bug 331: a cancelled payout paid on after a rebuild

**Who found it.** An independent test of a gateway's operation.

**How it showed.** A restart of the network gave up a payout's cancellation. `rebuild` said that nothing had changed, and the gateway then paid the rows.

**The cause.** `rebuild` compared 2 of the 18 tables, and a gateway acts on the rebuilt books at once.

**The fix.** Every table is kept and compared (`books/former.rs`). Lost decisions that had kept money from moving are recorded again (`rebuild/stops.rs`): cancellations, blocks, verdicts, and the ends of treasury orders. Any other payout that went back is paused. Until a rebuild has ended, no gateway starts, and a running one finds no payout, review or treasury order to work on.

**What it costs.** A rebuild after lost ledgers needs room for a second copy of the tables. One that is cut short must be run again.

**The test** is "a cancelled payout stays cancelled, and a blocked customer stays blocked" in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`. Verdicts, pauses and treasury orders have no test.
