# Bug 1681: a slow clock hides that a wallet's first node is stalled

**Who found it.** An independent attempt to break the mends of bugs 1620 to 1622. Release 0.2.0 does not pay either.

**How it showed.** With a clock 30 s or an hour slow, and a stalled node first in its list, neither wallet paid. The answer was `expired` once a second node could bear that out. No answer was wrong.

**The cause,** by reading: a wallet judges a stall by its machine's clock alone, so the stalled node's old time sets the payment's expiry.

**It is open,** and no fix was tried.

**The test** is in `tests/operating/a-wallets-care-about-restarts-stops-no-payment.test.js`, and is expected to fail. A slow first reply would send the wallet to its sound node, so the test gives that reply without any wait.
