# Bug 506: a running gateway showed ledgers that were given up

**Who found it.** An independent test of a gateway's operation.

**How it showed.** A gateway ran through a restart of the network, without the restart's file. It went on showing a lost balance, and called a lost payment confirmed, even after `/ready` had failed.

**The cause.** Books that are overdue may be read, since in a stall they are still the newest. Nothing told a stall from a network that had gone on without them.

**The fix.** Each node is asked for its newest ledger once a second. If the books are 30 s overdue and a node has a recent ledger, nobody is answered until the books have one as new. See `follower/contact.rs`.

**What is left.** While the network is still down, the gateway cannot know that its ledgers will be given up. The first 30 s after the restart were closed with [bug 537](bug-537-a-lagging-copy-shows-an-old-balance.md).

**The cost.** In a stall of over 30 s, a lying node can turn reads into `try_later`.

**The test.** `tests/gateway/cut_off.test.js`, which failed before.
