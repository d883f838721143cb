# Bug 874: an upgraded node refused a new archive

**Who found it.** An independent test of the mends to restores and tools.

**How it showed.** A node was upgraded and given a new location in one start. It refused that place, though the guide then said that it would fill it.

**The cause.** The first mend of bug 325 went by a file that older folders lack.

**The fix.** That file is gone. The refusal stays, for every node, since no node can tell a new location from a moved archive whose disk is away (bug
873). The guide, the changelog and the error give the step that begins a new archive.

**The test.** `an_archive_that_takes_the_place_of_another_gets_all_history` takes that step.
