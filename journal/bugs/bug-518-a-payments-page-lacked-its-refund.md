# Bug 518: a payment's page lacked its reference and its refund

**Who found it.** An independent test of the back office.

**How it showed.** A payment with a reference was partly refunded. Its page under *Payments* had neither, and the payer's entry had no refund.

**The cause.** Both were looked up only for the payee's entry.

**The fix.** The payer's pages read them from the order and its claim.

**The cost.** None.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
