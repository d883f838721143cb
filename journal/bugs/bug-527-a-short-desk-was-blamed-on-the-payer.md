# Bug 527: a desk's lack of money was blamed on the payer

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** A funded customer of the desk's own firm got `insufficient_funds`, and its payout paused at every resume.

**Cause.** Such a deal has two debits, and the gate gave the same reason for both. So it did for a block, a limit and a freeze.

**Fix.** Whatever declines the desk's own leg gives `no_quote`.

**Cost.** None.

**Test.** `tests/gateway/partners_in_the_present.test.js`: "a desk's bounds hold for what it takes and for its own firm's customers, and are not blamed on the payer".
