# Bug 1560: the SDK asked a node that a restart had left out for ever

**Who found it.** A test, which hung for 31 minutes. It was never released.

**How it showed.** One of a wallet's two nodes had not gone through the restart, and the other refused the payment's request. `pay` never ended, and the test had no timeout.

**The cause.** The first mend of [bug 1341](bug-1341-left-out-nodes-rejected-a-payment.md) took a left-out node for one that lags. The SDK gives a payment up only once every node has refused it for good.

**The fix.** That node's answer counts as such a refusal.

**The test.** `tests/operating/a-wallet-forgets-what-a-restart-gave-up.test.js`, which now has a timeout. With the fix taken out, it runs into that.
