# Bug 842: a wallet confirmed a payment that a restart gave up

**Who found it.** An independent test of the operators' tools.

**How it showed.** The same command said `confirmed` again after an unproved restart, and the payee had nothing.

**The cause.** `pay` returned any recorded outcome.

**The fix.** A record names the restarts that came before its outcome. If the wallet has any other, it sends the same bytes again, and records what two nodes answer.

**The cost.** One more submission, the first time that an older key is asked for. It needs a node that remembers the payment.

**The test.** `tests/operating/a-wallet-forgets-what-a-restart-gave-up.test.js`, for both wallets.
