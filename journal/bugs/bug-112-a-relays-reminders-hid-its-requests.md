# Bug 112: a relay's own reminders kept its requests for seals from being answered

**Mended.**

**How it showed.** In the simulator, two validators that need each other came back 1,500 ledgers behind, and one heard the rest only through the other. The relay closed twelve ledgers and the other none.
Neither had moved or served a client 40 s later, when the run ended.

**The cause.** The relay had closed those ledgers without the others' seals, which its subscriber needed. So it asked for them, with a reminder about the first slot. But a node repeats itself to a peer only in slots past those
that it has repeated in the last second, and the relay's own reminder was about slot 13. Both nodes remind every 2 s, so the request came about 0.2 s after that reminder each time, and got no answer.

**The fix.** Reminders about slots that their sender has passed are counted apart from its own (`Peers::grant_repeats`). Among those, a later slot can still hide an earlier one, but only until the relay has its seals and stops asking.

**The tests.** `a_relays_own_reminder_does_not_keep_its_request_for_late_seals_from_being_answered` and `nodes_that_need_each_other_get_level_though_one_hears_the_rest_only_through_the_other` failed before.
Over six seeds, the two nodes now get level in 32 to 42 s.

**The cost.** A liar can have a slot repeated twice in a second, and not once. It pays for both out of its rate limit. No format changed.

**A second reading,** in which nothing was run, found no fault. The sender's own reminder counts as for others only if it has claimed a later ledger, each of the two counts keeps its gap, and both are charged as before.
