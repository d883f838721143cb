# Bug 1463: a cancelled funding stayed `paying` at its issuer

**Who found it.** An independent test left it as a lead, and a developer reproduced it.

**How it showed.** The issuer's payment of a funding waited for a review, and the firm cancelled the order. The issuer showed `paying` until a person gave a verdict. No money could move.

**The cause.** The issuer asked the firm about an order only while that awaited its decision.

**The fix.** It also asks while the payment has no answer. If the firm's order has ended, it refuses the review, which is final, and only then ends its own order.

**The test.** "a funding that is cancelled while its payment waits" in `tests/gateway/treasury_owns_its_parts.test.js`, which failed before.
