# Bug 97: honest leaders were blamed for a partition

**How it showed.** The test below failed when [its random stream was shifted](../checks/scenarios-that-held-for-one-seed.md), or other fixes changed its course.

**The cause.** Only a slot that took very long was excused. One that began behind it, shortly before a quorum was back, took a few seconds and counted against its leaders.

**The fix.** A slot that began before such a slot had closed is excused too. **The test** is `no_leader_is_blamed_for_a_slot_that_had_no_quorum`, unchanged, which failed for five shifts of ten.
