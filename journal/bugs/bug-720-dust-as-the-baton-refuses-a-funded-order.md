# Bug 720: dust as the baton refused a funded order

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A key held 0.01 and 100.00, and the least amount became 0.05. Paying 100.00 was refused.

**The cause.** The baton had to be an input, and could not come back as change.

**The fix.** While the baton is below the least amount, every payment also spends the oldest larger output, and the history is read at all nodes. A payment that cannot afford the baton then leaves it out, and still conflicts with any other.

**The cost.** One more input, until a payment has spent that baton.

**The test.** `tests/wallets/an_issuer_can_draft_under_a_least_amount.test.js`.
