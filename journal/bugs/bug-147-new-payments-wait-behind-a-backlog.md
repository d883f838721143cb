# Bug 147: after an overload, new payments wait behind its backlog (mended in part)

**How it showed.** On real processes, after 12 s at three times what the nodes could confirm, the p99 of new payments stayed over 5 s for 23 s. After 4 s at ten times, it did for 43 s.

**The cause.** Admission kept the processors full for as long as refused clients tried again, and on full processors every payment takes 4 s or more, in whatever order it is checked.

**The mend** is [a backlog that drains only as fast as keeps payments prompt](../admission-by-the-window.md).

**The tests** were expected to fail, and pass: `new_payments_are_prompt_five_seconds_after_three_times_what_processors_can_do`, and the two of `an_overload_leaves_no_wait_behind.rs`.

**What is open.** On real processes, the p99 from 5 s after was still 3.2 s at three times the capacity and 3.6 s at ten times, in one run each. That is within the promised 5 s, but the target is 2 s. Only the two workloads show it.
