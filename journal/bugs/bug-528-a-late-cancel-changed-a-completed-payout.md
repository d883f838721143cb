# Bug 528: a late cancellation changed a completed payout

**Who found it.** An independent test of payouts and merchants.

**How it showed.** A payout had completed with a failed row. `cancel` made it `cancelled`, with a second closing webhook. After `pause`, a `retry` paid nothing.

**The cause.** Both were recorded at any time.

**The fix.** The writer declines a token's pause or cancellation of a completed payout, from present books, and the reply is the payout as it stands. Posting is as it was, so older cancellations keep their effect.

**The cost.** A completed payout can no longer be cancelled to rule out a retry.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
