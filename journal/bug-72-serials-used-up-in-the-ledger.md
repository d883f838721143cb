# Bug 72, in the ledger: one edit could use up a firm's serials

**How it showed.** The thief of an admin key sent one edit with the serial 2^64 - 1. The firm was expelled and admitted again with a new key, and could
never edit again, since an expelled firm's serial is kept.

**The cause.** Only joint edits were limited to a step of 65,536.

**The fix.** Any serial above 2^63 is limited to that step too. A thief can jump to 2^63, and would then need 2^47 edits, at two for each lane and ledger.
Limiting every edit is simpler, but a history in which some firm chose a time as its serial would then no longer replay.

**The test.** `a_firm_that_is_admitted_again_can_edit_whatever_serial_the_thief_of_its_old_key_used`. Its thief's edit is now passed over, so it asserts
that, and goes on with the highest serial that a ledger takes.

**The cost.** A rule of apply has changed. A history in which an edit jumped to above 2^63 no longer replays, and while nodes of 0.1.0 still run, an admin
who sent such an edit would part them from the newer ones.
