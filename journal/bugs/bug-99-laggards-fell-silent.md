# Bug 99: laggards that need each other fell silent

**How it showed.** The test below failed when [its random stream was shifted](../checks/scenarios-that-held-for-one-seed.md), or other fixes changed its course.

**The cause.** Their slots are slow, so they put their reminders off for up to 7 s, though only a reminder could bring what a slot lacked. After 3 s of silence the others took them
for cut off, stopped making way, and gained up to 100 ledgers.

**The fix.** A node that others have left behind, and that history does not help, reminds every 2 s. **The test** is `laggards_that_need_each_other_decline_no_live_messages_…`, unchanged,
which had come to fail for its own seeds. It looks at one moment. Over twenty whole runs they were past its bound of 60 ledgers for 3% of the time, and are now never more than 50 behind.
