# Bug 508: a refund of a payment from before the upgrade went wrong

**Who found it.** An independent test of a gateway's operation.

**How it showed.** If the payment had gone to a phone number, the refund got a final `unknown_customer`. If to an address, it got `not_found`. If to an id, it was paid, and listed as not refunded.

**The cause.** The base had the payee as the request named it, and the payee's old entry named no payment.

**The fix.** The base takes the payee from the old entries. The list finds the payment through the payer's entry, so old entries read as they always did.

**What it costs.** One more query for each such entry in a list. In a base that an earlier version wrote, a payment to a number or an address gets `not_found`, and must be paid back by a new payment.

**The test** is "a payment to a phone number from before the upgrade is refunded, and listed as refunded" in `tests/releases/checked.test.js`.
