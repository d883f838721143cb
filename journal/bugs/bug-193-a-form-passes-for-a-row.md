# Bug 193: a refund from the back office could pass for a payout's row

**How it showed.** By reading. The books know a [payout's](../payouts.md) row by its idempotency key alone, which has a character outside ASCII. So we followed every path by which a key comes in.
A header cannot carry that character, and `POST /v1/orders` checked for it. The back office's two forms for refunds took their hidden field `key` as it came.

With the scopes `office` and `pay`, a token could post a refund under the key of a row that still waited in an approved payout. In the test, a refund of 900 USD then passed a threshold of 500 with no second approver.
And the row counted as paid, though its payee had got nothing.

**The mend.** Bodies and forms share one check, `IdempotencyKey::check`. It cannot be in `Orders::begin`, since rows, and reviews that are allowed later, come that way too.
A type that only a checked key or a row could make would keep a new route from forgetting it. That would touch every kind of order, and has not been done.

**The test** is "no refund from the back office can pass for a row of an approved payout" in `payouts.test.js`. It uses the merchants' form, and not that of a customer's page.
