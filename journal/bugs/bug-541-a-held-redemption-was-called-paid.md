# Bug 541: a held redemption was called `already_paid`

**Found by** an independent test of suspected faults.

**How it showed.** A cancellation got that answer while the payment only waited for an approver.

**Cause.** The order is `paying` then, which the cancellation took for paid.

**Fix.** It refuses the review, which is final, and then records the cancellation.

**Cost.** If another gateway sees the refusal first, the order ends as `failed`, and has paid nothing all the same.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "a redemption that waits for an approver can be cancelled, and then cannot be allowed".
