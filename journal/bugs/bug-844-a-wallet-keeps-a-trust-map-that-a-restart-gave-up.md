# Bug 844: a wallet kept a trust map that a restart gave up

**Who found it.** An independent test of the operators' tools.

**How it showed.** The wallet could prove no new payment.

**The cause.** The saved chain of maps only moved forward.

**The fix.** A reader that has yet to cross one of its restarts also follows the node from the genesis. It takes that chain only if it is no older and crosses one more restart, since starting over at will would let retired keys count again. The chain keeps the maps on both sides of a restart, to show that it was crossed.

**The cost.** Up to two more maps in a receipt for each restart. While a plan is installed that never took effect, each update reads all changes of the map, and retired keys of its survivors could forge its crossing.

**The test.** `tests/operating/a-wallet-forgets-what-a-restart-gave-up.test.js`, for both wallets.
