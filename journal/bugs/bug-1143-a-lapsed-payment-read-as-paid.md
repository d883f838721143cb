# Bug 1143: a payment that lapsed read as paid in the printed log

**Who found it.** The outside check, which misread 64 payments so.

**How it showed.** `trellis gateway records` printed a capture that came too late like any other.

**The cause.** Such a payment has no transfer, and so no line for its result.

**The fix.** Its line has `"lapsed":true`. A line of its own would have broken readers that know two kinds.

**The cost.** None.

**The test.** `the_printed_log_marks_just_the_captures_that_came_too_late`.
