# Bug 1502: an erased sender's name came back from the partner

**Found by** an independent test of a recorded cluster.

**How it showed.** A customer was erased while its remittance waited for a partner, before anything was recorded. The remittance then paid, and kept the erased name and number, in the database, in replies and in its webhook.

**The cause.** The remittance had read the details before the erasure, so the trigger `stay_erased` rightly kept their row out. But nothing noted them as erased, so they counted as lost. `books/remittances/recalls.rs` fetched them from the partner, and dated them by the payment's ledger, which is after the erasure.

**The fix.** Details that a request writes, and that the trigger keeps out, are noted as erased in the same transaction, and in the spare copy.

**What is left.** Books that lose both that note and their spare copy fetch the details again, since no record says that they were read before the erasure. The payee's side keeps offers by another way, and was not tried.

**The test** is `tests/gateway/erasure_during_a_remittance.test.js`, which failed before the fix. Its last part shows what is left, and is expected to fail. That is marked as racy, since a ledger must close while the sender waits for the desk.
