# Bug 1840: a repeated request put erased details back in the audit log

**Found by** an independent check of clients' requests against the promises. `c65f484a` has it too.

**How it showed.** A payment named its payee by a phone number. The payee was erased, and the back end then sent the same request again. The audit log had the number once more, though the book says that a repeat puts nothing back.

**The cause.** Each request is logged with its body before it is looked at, and an erasure goes only through the entries before it.

**The fix.** Each batch of entries first reads its keys' answers. If one names a customer who has ever been erased, the entry's body is `(erased)`. That costs a firm with an audit log one more read for each batch.

**The second fix.** The first missed each key whose answer does not name the customer: a payment request, a hold, an order in a review, a remittance within the firm, and a refusal. The batch now also reads the keys' reviews, and for a repeat its intent or its credit.
No record has the payee of a refusal or of a held remittance, so a repeat's `to` counts too. A number counts if nobody has it, and it has the bucket of an erased one. That can withhold the body of a repeat which names no erased customer, and its first entry still has that.

A table of the keys whose entries an erasure has changed would be exact. But it would lack all earlier erasures, and entries that come back from a spare copy which is already scrubbed.

**What it costs.** One more query for each batch of the audit log that has a key. That has not been timed.

**What is left.** Such a refusal's or held remittance's repeat logs the number if another customer has it by then.

**The test** is `tests/gateway/a_repeat_stays_erased.test.js`. Seven of its eight cases failed before the second fix.
