# Bug 902: an erasure took a note about other people

**Found by** an independent reading of the fix for bug 1128. No release had this.

**How it showed.** Erasing Maria Lopez took out the note "Maria Santos pays her landlord Jose Lopez".

**The cause.** A name's words counted however far apart they were.

**The fix.** They must stand together, and a name of one word counts for nothing.

**What it costs.** Such a name stays in notes on other customers' reviews. A note about someone with the same whole name still goes.

**The test** is "go from what staff typed", in `tests/gateway/lost_or_erased.test.js`.
