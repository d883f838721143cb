# Bug 529: a paid request read the same whether its money was allowed or refused

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** Both had `payment.review` set for good, which by the guide means that the goods must wait.

**Cause.** The field was written once, at the payment.

**Fix.** Reads and lists look the review up, and leave it out once it has allowed the money. Webhooks keep it, so that their bodies never change.

**Cost.** One more read for each page of requests or holds.

**Test.** `tests/gateway/slow_partners.test.js`: "a paid request names its review only until that has allowed the money".
