# Bug 729: a moved node needed its old port after a lost disk

**Who found it.** An independent test of a node operator's tools.

**How it showed.** A node was moved to another port, another program took the old one, and the node lost its disk. It then exited at every start, until `listen` was set.

**The cause.** It takes its address from the genesis until it has caught up. An address in use ends a start, which keeps a second copy of the node from voting.

**The fix.** A node that has lost its vote journal dials the port. If its own key answers, it exits as before. Otherwise it catches up without listening, during which it casts no vote. It exits if the present map still gives it that address.

**What it costs, and what is left.** Such a start takes up to 2 s longer. A node that has its journal and an old map still needs `listen`.

**The test.** `tests/operating/an-archive-says-what-it-lacks.test.js`.
