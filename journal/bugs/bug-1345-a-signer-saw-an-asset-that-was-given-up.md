# Bug 1345: `sign` and `verify` named an asset that was given up

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** A restart gave up GOLD, and UGX got its number. A draft for 50.00 UGX was shown as 5000 GOLD.

**The cause.** Those commands work offline, from the saved list of assets.

**The fix.** That file names the restarts that came before it, and is ignored if another is installed. Assets that are not in the genesis are then shown by number, until the next `connect`.

**What is left.** The first order after the restart can end as `expired`, if its baton was given up. That answer is true, and the next order pays.

**The test.** `tests/operating/a-wallet-goes-by-the-present-chain.test.js`, which failed before the fix.
