# Bug 96: an expelled firm was served for 256 windows

**How it showed.** The test below failed when [its random stream was shifted](../checks/scenarios-that-held-for-one-seed.md), or other fixes changed its course.

**The cause.** A node asked for the missing seals on a change of the map only from peers that it knew to have closed that ledger. A firm that the change removes says so once.
If that was lost, its seal was never gathered, and it could go on reading ledgers.

**The fix.** A removed node is asked regardless. **The test** is `an_expelled_firm_is_served_until_…`, unchanged, which had come to fail for its own seed too.
