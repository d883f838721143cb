# Bug 622: a refused redemption awaited an issuer that had no order

**Found by** an independent test of suspected faults.

**How it showed.** The issuer's screening refused the credit. The firm's money was gone, and its order showed nothing amiss.

**Cause.** The issuer answered `try_later`, as for a credit that had not come.

**Fix.** It answers `declined`, which the firm's order shows as its `problem`. The issuer ends it as for any refused credit, by allowing or refunding that. Taking the order in would have sent the webhook on which a back end pays by bank, and an automatic refund could return money that the law says to keep.

**Cost.** The order still waits for a person at the issuer.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "a redemption that the issuer's review refuses shows that, and is rejected once it is sent back".
