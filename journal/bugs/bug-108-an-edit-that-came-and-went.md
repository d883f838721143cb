# Bug 108: an edit that came and went could halt the network

**Mended.** The fix of [bug 92](bug-92-fewer-retired-keys-mislead.md) caused it, and it was in no release.

**How it showed.** The slot of a scheduled amendment was open when one firm sent an edit of the map with a short life. An earlier slot was held up until every validator had had a turn
in that last one. Then the edit lapsed, and no ledger closed again.

**The cause.** A value's outcome was judged at one of two moments: on arrival, if its slot could not change the map, or once the slot was the first, if it could. A slot that went from "could" to "could not" met neither.
A leader keeps one proposal for all its turns, so no fit value ever came.

**The fix.** `judge_outcomes` judges every value that is still unjudged, unless its slot may change the map and is not yet the first.

**The test.** `an_edit_that_comes_and_goes_while_a_slot_is_open_halts_nothing` failed before.

**The cost.** One more look at a header for each value.
