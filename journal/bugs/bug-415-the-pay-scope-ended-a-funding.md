# Bug 415: the scope `pay` ended a funding

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** A `pay` token cancelled a funding's payment request, or paid it with a customer's money.

**Cause.** It was an ordinary payment request.

**Fix.** The gate lets only the issuer's firm pay it, and there only the order's own key may. The merchants' route does not cancel it.

**Cost.** One more row for each payment or cancellation of a request.

**Test.** `tests/gateway/treasury_owns_its_parts.test.js`: "a funding cannot be cancelled, paid or refunded by the merchants' routes".
