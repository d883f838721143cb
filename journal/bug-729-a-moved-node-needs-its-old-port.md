# Bug 729: a moved node needs its old port after a lost disk

**Who found it.** An independent test of the node operator's tools.

**How it showed.** A node was moved to another port, another program took the old one, and the node lost its disk. It then exited at every start, until `listen` was set.

**The cause.** It takes its address from the genesis until it has caught up, and an address that is in use ends a start.

**Why it is open.** Starting without the address was considered, and not done. The port may be held by a process with the same key, and that refusal keeps such a second copy from voting. A mend must first find out who holds the port.

**The test.** None yet.
