# Bug 821: an edit counted on a validator whose disk had hung

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** In an idle network, one of five validators had a disk that had hung for 45 s. An edit that made a firm need all five was endorsed, and the network halted.

**The cause.** A linked peer counted as present until it was two windows behind, which takes an idle network 192 s.

**What was tried.** For an edit, a peer must also have been heard in the last 15 s. Counting only peers that have closed the edit's ledger was rejected: some announce their tip only once in a window, so healthy ones would be called absent.

**What it costs, and what is left.** That excludes a node that is frozen or cut off. One whose syncs hang goes on pinging its peers, so the bug is still open. The mend left to try is for `Writes::hold` to drop every message of a node that has gone deaf, pings too.

**The test.** `an_edit_does_not_count_on_a_linked_validator_that_has_fallen_silent`, in `replica`.
