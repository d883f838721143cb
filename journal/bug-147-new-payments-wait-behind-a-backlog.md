# Bug 147: after an overload, new payments wait behind its backlog (open)

**How it shows.** On real processes, after 12 s at three times what the nodes could confirm, the p99 of new payments stayed over 5 s for 23 s. After 4 s at ten times, it did for 43 s.

**The test.** `new_payments_are_prompt_five_seconds_after_three_times_what_processors_can_do` is expected to fail. It asks for a p99 of 2 s from 5 s after the overload.

The two tests of `an_overload_leaves_no_wait_behind.rs` add ten times the capacity, and the rate meanwhile.

**The cause.** Admission keeps the processors full for as long as refused clients try again, and on full processors every payment takes 4 s or more, in whatever order it is checked.
[A queue for the backlog](one-scheduler.md#what-was-tried-in-the-place-of-the-admission-controller) brought that to 2.4 s, but is not finished.
