# Bug 821: an edit counted on a validator whose disk had hung

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** In an idle network, one of five validators had a disk that had hung for 45 s. An edit that made a firm need all five was endorsed, and the network halted.

**The cause.** A linked peer counted as present until it was two windows behind, which takes an idle network 192 s.

**The fix.** No seal leaves a node whose syncs hang. So before a node checks edits, it asks each peer that has closed no ledger in the last second for its seal on the tip. One that sends none in 2.5 s is absent.
A first attempt only demanded that a peer was heard in the last 15 s, and failed, since such a node goes on pinging. Dropping its pings too was rejected, since it would still count for up to 38 s.

**What it costs, and what is left.** In a resting network an edit waits one more round trip and sync, and 2.5 s beside a hung disk or a liar that keeps its seal back. While an edit is pending the question is repeated every 10 s. A disk that hangs after its node has answered can still halt a network that comes to need it, as a crash can.

**The test.** `an_edit_does_not_count_on_a_validator_whose_disk_hangs`, in `sim`, with disks that have hung for 2, 10 and 45 s.
