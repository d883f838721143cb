# Bug 1840: a repeated request put erased details back in the audit log

**Found by** an independent check of clients' requests against the promises. `c65f484a` has it too.

**How it showed.** A payment named its payee by a phone number. The payee was erased, and the back end then sent the same request again. The audit log had the number once more, though the book says that a repeat puts nothing back.

**The cause.** Each request is logged with its body before it is looked at, and an erasure goes only through the entries before it.

**The fix.** Each batch of entries first reads its keys' answers. If one names a customer who has ever been erased, the entry's body is `(erased)`. That costs a firm with an audit log one more read for each batch.

**What is left.** A payment request's or a hold's key, and one that still waits in a review, has no answer that names its customers. The payee of a remittance within the firm is not covered either.

**The test** is `tests/gateway/a_repeat_stays_erased.test.js`.
