# Bug 1076: evidence can name an honest node that has voted again

**Who found it.** An independent attempt to break the mend of [bug 633](bug-633-a-needed-node-without-its-disk-halts-the-network.md).

**How it shows.** Of seven firms that need six, two are cut off together. One comes back with an empty disk and votes again, and the other returns within that second. `GET /v1/evidence` then names the first as a liar. Nothing forks.

**The cause.** Only the absent firm held its last votes, so it could not go on from them. It did sign two things, as after an override, though no operator chose that.

**What was weighed.** No mend was built. Such a vote has a serial from 2³¹ on, so evidence could pass over it. But any liar could then sign with such serials, and never be named. Showing that serial to the reader is left to try.

**It was ended by undoing** the mend of bug 633. Its test went with that code, and is at the tag `tried/voting-again`.
