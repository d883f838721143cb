# Bug 860: a node could accept one value and replay another

**Who found it.** A reading of the gate for writes, which [left it unstaged](../checks/reading-the-gate.md).

**How it showed.** Only in tests of one replica. With ledger 1 torn and ledger 2 kept, the node voted to commit another value in slot 2. With another value accepted in its journal, it replayed its own copy all the same. A fork needs that node to be the only honest one that two quorums share, which was not staged.

**The cause.** The log is synced before the vote journal, so a power cut can keep a ledger and lose the votes that closed it. That is safe for ledgers up to the tip, since a node never votes there again. A ledger beyond a torn one is above the tip.

**The fix.** A node signs nothing in a slot whose ledger is stranded in its log, until it has replayed that or found that it cannot. And it replays none against an acceptance, a pledge or a header in its journal. The second rule alone prevents the fork, as `proof/stranded.py` shows, and covers a ledger that could not be read when its slot opened. The first keeps the node from helping to certify a second value. Dropping every stranded ledger was rejected, since it may be the last copy.

**What it costs, and what is left.** A stranded ledger is read once more, when its slot opens.

**The test.** `a_stranded_ledger_contradicts_nothing`, and the two tests of stranded ledgers in `consensus/tests.rs`, in `replica`.

**A flaw of the first mend.** Seed 942 of the simulator showed a node that closed the ledger before a stranded one, and then closed the stranded one's slot on its peers' word in the same
turn. It sealed that ledger with no acceptance in its journal. A node now takes no slot further while the next ledger waits to be replayed.
