# Bug 1043: an allowed refund was hidden

**Who found it.** An independent test of the back office.

**How it showed.** A held refund was allowed while the sender's firm was down. The payment's page showed none, a clerk ordered another, and both were paid.

**The cause.** The page listed open reviews and payments. Between two attempts, an allowed refund is neither.

**The fix.** It also lists the allowed reviews that the gateway has yet to pay.

**The cost.** None.

**The test.** "a refund that was allowed while its payee's firm is down" in `tests/compliance/pages_say_what_happened.test.js`.
