# Bug 529: a paid request read the same whether its money was allowed or refused

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** Both had `payment.review` set for good, which by the guide means that the goods must wait.

**Cause.** The field was written once, at the payment.

**Fix.** Reads and lists look the review up, and have `payment.locked` unless it has allowed the money. Webhooks lack that, so that their bodies never change. Our first mend cleared `review` instead, which changed what 0.2.0 had answered, and the test of its saved books caught that.

**Cost.** One more read for each page of requests or holds.

**Test.** `tests/gateway/slow_partners.test.js`: "a paid request is locked until its review has allowed the money".
