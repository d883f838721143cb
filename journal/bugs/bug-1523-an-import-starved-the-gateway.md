# Bug 1523: an import starved the running gateway

**Found by** an independent test of upgrades. The fix of [bug 330](bug-330-forgotten-keys-pay-after-the-upgrade.md) brought it in, and no release had it.

**How it showed.** At a gateway that 0.2.0 had set up, with a node token of 2,000 requests a second, an import of 100,000 customers took 70 s in place of 6. Meanwhile reads got `try_later`, and payments took up to 6 s.

**The cause.** Only a seed that this release's `init` has drawn is known to be new. With any other, the import asks for each new customer's history, and did so as fast as it could, on the token that the gateway needs.

**The fix.** An import asks for 1,000 addresses a second, and the queue of unchecked customers takes 256 customers a second.
Putting all of a large import in that queue would have kept it fast, but would have left more time in which a forgotten key can pay.

**What it costs.** With an older seed, a million new customers take at least 17 minutes. A token with much less than 2,000 requests a second is still used up, and `--sweep` is not paced.

**The test** is in `tests/gateway/a_used_seed.test.js`, names this bug, and failed before the fix.
