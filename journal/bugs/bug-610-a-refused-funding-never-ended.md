# Bug 610: a refused funding awaited its issuer for ever

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** The firm's review refused the credit, and it was refunded. Nobody could end the order.

**Cause.** The order knew only that its credit was allowed, or not yet.

**Fix.** It now has a case for each state of the review. A refusal shows as a `problem`, and the order fails once the money has gone back.

**Cost.** The issuer's order stays `completed`, which is final. It sees the refund as any other.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "a funding that the firm's review refuses is not completed, and fails once it is sent back".
