# Bug 545: a node outlives a fork

**Open.** No mend has been tried.

**Who found it.** An independent test of nodes under faults.

**How it shows.** After a fork, a node runs on, and answers reads from its own chain.

**Who is affected.** A node that was paused while its peers found the fork and stopped, in a network where more firms lied than its margins allow.

**The cause,** by reading: a node that has stopped hands the proof of the fork to nobody. See [bug 197](bug-197-a-watcher-outlives-a-fork.md).

**The test.** `tests/open-bugs/core/bug_545_a_node_outlives_a_fork.py`, which is expected to fail.
