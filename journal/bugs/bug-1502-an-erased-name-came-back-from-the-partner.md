# Bug 1502: an erased sender's name came back from the partner

**Found by** an independent test of a recorded cluster.

**How it showed.** A customer was erased while its remittance waited for a partner, before anything was recorded. The remittance then paid, and kept the erased name and number, in the database, in replies and in its webhook.

**The cause.** The remittance had read the details before the erasure, so the trigger `stay_erased` rightly kept their row out. But nothing noted them as erased, so they counted as lost. `books/remittances/recalls.rs` fetched them from the partner, and dated them by the payment's ledger, which is after the erasure.

**The fix.** Details that a request writes, and that the trigger keeps out, are noted as erased in the same transaction, and in the spare copy.

**The second fix.** Books that lose both that note and their spare copy fetched the details again, since no record says that they were read before the erasure. So a remittance that paid within two minutes of its sender's erasure now gets its details back only if they give the sender's present name and number, or none. Otherwise they count as erased. While the sender's own details are lost, it waits for those.

The other way was a premise that the sender still has details, so that the writer turns the order back. It would cost every remittance a check. And the next attempt would keep what the request itself says of the sender, which the erasure covers today.

**What it costs.** After such a loss, a remittance from those two minutes loses an `originator` that its request gave, though that came after the erasure.

**The test** is `tests/gateway/erasure_during_a_remittance.test.js`. Each fix has a part that failed before it. The payee's side keeps offers by another way, and was not tried. Nor does the second fix cover an account of a firm's own core ledger.
