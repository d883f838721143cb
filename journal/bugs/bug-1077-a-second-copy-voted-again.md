# Bug 1077: a second copy of a node voted before it was refused

**Who found it.** An independent attempt to break the mend of [bug 633](bug-633-a-needed-node-without-its-disk-halts-the-network.md). No release had the bug.

**How it showed.** Of seven firms that need six, one was down and another's validator was frozen. A second copy of that one started on the same machine with an empty folder, voted, and only then exited. The first copy got amnesia.

**The cause.** A node without its journal may start though its address is in use, since it was sure to cast no vote until it had caught up and been refused. Voting again broke that.

**A first mend, since undone.** A node that starts so never votes again by itself.

**It was ended by undoing** the mend of bug 633. Its test went with that code, and is at the tag `tried/voting-again`.
