# Bug 1142: an outage stopped remittances to new payees for a day

**Who found it.** A benchmark, in which 17,411 honest remittances got `too_many_look_ups` after an overload.

**How it showed.** While the payee's screening service was down, four offers used up an allowance of four. The next remittance was turned away.

**The cause.** An offer to a real customer that was not paid within 15 s counted like a number that is nobody's.

**The fix.** A hundred of those count as one. They still use up the names that a partner gets before it pays, and trying numbers at random still ends at 1,000 misses. Forgetting just the offers that this firm had failed was weighed, but misses a sender's own overload.

**The cost.** A partner can confirm 100,000 numbers a day that it has good reason to believe in, which is as many as it may look up.

**The test.** "offers that an outage left unpaid" in `tests/gateway/allowances.test.js`.
