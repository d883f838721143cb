# Bug 634: a node three links away never serves

**Open.** No mend has been tried.

**Who found it.** An independent test of nodes under faults.

**How it shows.** A node that has just started never serves.

**Who is affected.** One that can reach a node that it needs only through two others.

**The cause,** by reading: the handshake of a start is passed on only once.

**The test.** That of [bug 163](bug-163-a-start-reaches-two-links.md), which is expected to fail.
