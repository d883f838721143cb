# Bug 143: `safety_margin` was 0 if a charter left it out, and an override spent a liar without saying so

**The cause.** Founders' files and stored charters had one reader, which gave every setting a default.

**The fix.** A `[charter]` without `safety_margin` is an error that says what to add. Stored JSON has always had every field, and now must. `trellis status` warns
of a margin of 0. Wherever a node advises an override, it names the price. [The rollback margin](../rollback-margin.md) has the rest.

**The tests.** `a_charter_must_say_how_many_firms_may_lie`, `four_firms_must_give_up_the_rollback_margin_in_so_many_words` and
`the_status_warns_until_a_motion_gives_the_charter_a_rollback_margin`.
