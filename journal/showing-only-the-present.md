# Showing only the present

**The problem.** A node asked a quorum how far the ledger was only at its start, and served for good after that. So it went on serving after a snapshot
with its memory was put back ([bug 1201](bugs/bug-1201-reads-went-backward-after-a-snapshot-with-memory.md)), and after it had slept through a fork ([bug 545](bugs/bug-545-a-node-outlives-a-fork.md)).

| Option | What it misses | What it costs |
| --- | --- | --- |
| Ask a quorum before each read | Nothing | A round trip for each read, and no reads in a stall, which are promised |
| Stop reads whenever the node is cut off | The first seconds after a restore | No reads in a stall |
| Start the replica anew after a jump of the clock | A machine whose clock is not yet set | Pending payments and links are lost at each pause |
| **Repeat only the handshake after a jump** | The same | One round trip after a pause of 3 s. Votes go on |

Only the last was built. It needs no new message. Every request reads the clock itself, since the API's thread may wake before the replica's.
Both clocks are compared, because a restored machine's steady clock shows no gap. The node counts its own height at once, where a start waits up to 6 s first.
So on a map with no rollback margin, the restored firm counts as the liar.

**A node that was only cut off** sees no jump, and cannot tell a fork from a stall. It needs the proof, from a node that has stopped.

| Option | Why not |
| --- | --- |
| The stopped process stays up, and hands out the proof | Operators and supervisors go by its exit |
| Each refused start hands it out, for ever | One forgotten node would stop the recovered network again and again |
| **Each refused start does so, for an hour after the last ledger** | Chosen. The shipped unit restarts a node every 5 s |
