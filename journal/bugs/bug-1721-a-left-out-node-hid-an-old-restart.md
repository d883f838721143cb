# Bug 1721: a left-out node hid an old restart

**Who found it.** An independent comparison of the clients with those of release 0.2.0, which pays in this case.

**How it showed.** As in [bug 1622](bug-1622-an-old-restart-locked-a-new-wallet.md), `trellis wallet` lacked an old restart, and the survivors had forgotten that time. It also listed a stalled node that the restart had left out, which was the nearest. A new key's first payment in a second asset was told that it "has 0.00", though it had 20.00. A `resume` changed nothing.

**The causes.**

1. To save two requests, a new journal asked for restarts only until one node had answered. That was the left-out one. A later check found the restart, took it for new, and went back into forgotten history.
2. There the stalled node's empty history counted as clean, and so outweighed the survivors' partial ones. Its empty list of outputs was believed.

**The fix.** Each node that is read is asked for restarts. The first time it is not also asked for its trust map, which saves the same two requests. And a stalled node's clean history is set aside once as many running nodes have answered as a failure needs witnesses. Fewer will not do, since under a fast clock only a liar seems to run.

The SDK never had the first cause. For the second, see [bug 1724](bug-1724-the-sdk-took-a-stalled-nodes-outputs.md).

**The tests.** That of the first cause is in `tests/operating/a-wallets-care-about-restarts-stops-no-payment.test.js`, and failed before the fix. That of the second is `a_stalled_node_does_not_outweigh_enough_running_ones` in `crates/client`, which was written with the fix.
