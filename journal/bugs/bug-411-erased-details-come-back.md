# Bug 411: erased details came back

**Found by** an independent test of partners.

**How it showed.** A remittance that was under way, or a request that was sent again, put erased names back in the database and the API. So did a payment to the number, and a refund with a reason.

**The cause.** Erased details looked like lost ones, which are put back on purpose. Each row got the present ledger, and so seemed newer than its erasure.

**The fix.** An erasure notes the hashes, and a trigger keeps those out, as well as details that were read before it. See [lost and erased details](../lost-and-erased-details.md).

**What it costs.** See [lost and erased details](../lost-and-erased-details.md).

**The test** is "are not written back by a repeated request", in `tests/gateway/lost_or_erased.test.js`, and the one after it.
