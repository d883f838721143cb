# Bug 1075: in an upgraded network, voting again took the room for a restore

**Who found it.** An independent attempt to break the mend of [bug 633](bug-633-a-needed-node-without-its-disk-halts-the-network.md). No release had the bug.

**How it showed.** In a network from before 0.2.0 that needs five of six, a wiped node voted again while a firm was down. The same map founded today waits.

**The cause.** The check for room took the charter's rollback margin of 0, which those firms never chose.

**The fix.** It takes the presumed margin, as the check of edits does.

**What it costs, and what is left.** Such a network halts there, like a new one.

**The test.** `five_of_six_have_no_room_for_that_and_halt`, in `sim`.
