# Bug 633: a needed node without its disk halts the network

**Open.** No mend has been tried.

**Who found it.** An independent test of nodes under faults.

**How it shows.** No ledger closes.

**Who is affected.** A network that needs a validator which has lost its disk, also where its trust map has room for a safe way on.

**The cause,** by reading: that validator may have voted already. On a tight map the halt is the only safe course. On a map with room, such as six of
seven, it need not be.

**The test.** That of [bug 46](bug-46-a-needed-node-with-amnesia.md), which is expected to fail.
