# Bug 1129: an erasure took the other customer's side of a remittance

**Found by** reading the journal of bug 195.

**How it showed.** Erasing one party of a remittance within the firm left the other with no details at all.

**The cause.** One hash covers both parties, so half a row fails it.

**The fix.** The erasure keeps the other customer's part beside the erased hash, until that customer is erased too.

**What it costs.** No hash vouches for that part, so it is only shown, with `details_lost: true`, and decides nothing.

**The test** is "leave the other customer its side of a remittance within the firm", in `tests/gateway/lost_or_erased.test.js`.
