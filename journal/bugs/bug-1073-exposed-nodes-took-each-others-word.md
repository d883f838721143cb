# Bug 1073: nodes that were put back together voted again on each other's word, and forked

**Who found it.** An independent attempt to break the mend of [bug 633](bug-633-a-needed-node-without-its-disk-halts-the-network.md). No release had the bug.

**How it showed.** Of seven firms that need six, five were put back from images of their machines. A sixth exposed them all. They then voted again, and an output was confirmed as spent twice, with no liar.

**The cause.** Each had kept the others' responses from before any was exposed, and took those for their word that they had accepted nothing. The model assumed that a node knows of its loss when it responds, and a starting node does not.

**A first mend, since undone.** Only the word of a peer that has itself heard a quorum counts. A node also casts no new vote in a slot that signatures show to be closed.

**It was ended by undoing** the mend of bug 633. Its test went with that code, and is at the tag `tried/voting-again`.
