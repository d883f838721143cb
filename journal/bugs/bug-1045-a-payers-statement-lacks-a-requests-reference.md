# Bug 1045: a payer's statement lacks the reference of another firm's request

**Who found it.** An independent test of the back office.

**How it showed.** A customer paid a request of another firm, and her camt.053 statement had no `Ustrd` for it.

**The cause.** Only the payee's books have the reference. The QR code lacks it, and so does the answer to an offer.

**The fix.** While it plans such a payment, the payer's gateway asks for the request, and adds its reference to the details, unless they have one or lack the room. A key that has its answer is not planned, and so waits for no partner.

**The cost.** One more round trip for each such payment, and one more line in the audit log of the payee's firm.

**The test.** "the payer's statement has the reference" in `tests/compliance/pages_say_what_happened.test.js`, which failed before.
