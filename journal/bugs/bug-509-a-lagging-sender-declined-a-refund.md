# Bug 509: a sender that lagged declined a true refund

**Found by** an independent test of dealings between firms.

**How it showed.** With the sender's node 3 s late, a refund got a final `declined`, and a second key paid. That fits the one earlier sighting of two refunds of which one was declined.

**Cause.** The sender had not posted its own remittance yet, and took that for never having sent it.

**Fix.** It waits until its books have every ledger from before the offer, and looks again.

**Cost.** A refund of an unknown remittance takes a ledger to decline.

**Test.** `tests/gateway/partners_in_the_present.test.js`: "a sender that lags declines no refund of a remittance that it has not seen paid yet".
