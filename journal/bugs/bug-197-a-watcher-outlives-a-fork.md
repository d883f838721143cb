# Bug 197: a watcher outlives a fork

**How it showed.** In [the outside check](../outside-check.md), a whole quorum's machines were put back from images while the last firm was frozen. That is beyond the margins, and forked the ledger.
When the survivor woke, all seven validators stopped within 10 ms. The watcher did not. It sent payers away 0.2 s later, but was still answering reads from its own chain after 30 s.
[Incidents](../../docs/operating/incidents.md#a-fork) says that a node which stops sends its seals first, so that the other side stops too. Earlier runs of the scenario had held.

**The likely cause,** which was not traced. Those seals are sent once, as the process ends. The watcher's log has `connection reset` for its link to the survivor, where validators that stopped
have `unexpected end of file`. A reset can discard what has not been read. The others then sent seals on the watcher's own chain, which prove nothing to it.

**What was done.** A node that stops now passes on the proof that stopped it, beside its own seals. So a watcher gets it from each validator, and not only from the survivor.
The simulator's test of forks checks that the proof is among a node's last words. It does not stage the race in real sockets, and a node that misses every copy still runs on.
