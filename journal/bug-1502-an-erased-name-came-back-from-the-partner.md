# Bug 1502: an erased sender's name came back from the partner

**Found by** an independent test of a recorded cluster.

**How it showed.** A customer was erased while its remittance waited for a partner, before anything was recorded. The remittance then paid, and kept the erased name and number, in the database, in replies and in its webhook.

**The cause.** The remittance had read the details before the erasure, so the trigger `stay_erased` rightly kept their row out. But nothing noted them as erased, so they counted as lost. `books/remittances/recalls.rs` fetched them from the partner, and dated them by the payment's ledger, which is after the erasure.

**The fix.** Details that a request writes, and that the trigger keeps out, are noted as erased in the same transaction, and in the spare copy.

**What was not tried.** The payee's side, which keeps offers by another way. And books that lose both that note and their spare copy would, by the code, fetch the details again, since no record says that they were read before the erasure.

**The test** is `tests/gateway/erasure_during_a_remittance.test.js`, which failed before the fix.
