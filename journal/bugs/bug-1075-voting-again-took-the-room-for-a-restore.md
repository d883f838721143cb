# Bug 1075: in an upgraded network, voting again took the room for a restore

**Who found it.** An independent attempt to break the mend of [bug 633](bug-633-a-needed-node-without-its-disk-halts-the-network.md). No release had the bug.

**How it showed.** In a network from before 0.2.0 that needs five of six, a wiped node voted again while a firm was down. The same map founded today waits.

**The cause.** The check for room took the charter's rollback margin of 0, which those firms never chose.

**A first mend, since undone.** It takes the presumed margin, as the check of edits does.

**It was ended by undoing** the mend of bug 633. Its test went with that code, and is at the tag `tried/voting-again`.
