# Bug 505: `rebuild` did not list lost credits

**Who found it.** An independent test of a gateway's operation.

**How it showed.** A restart gave up a deposit, an incoming remittance and a verdict. `rebuild` listed nothing.

**The cause.** It compared only answers and customers.

**The fix.** That of [bug 331](bug-331-a-cancelled-payout-pays-after-a-rebuild.md). A new table does not compile until it says how its rows are listed. Entries that no answer tells of are listed too. If a gateway had answered from ledgers that it never saved, `rebuild` names those ledgers, since no row can tell of them.

**What it costs.** Programs that read the lines meet new kinds.

**The test** is "a lost deposit and a lost cancellation are listed" in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`.
