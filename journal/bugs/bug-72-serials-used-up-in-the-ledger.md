# Bug 72: in the ledger, one edit could use up a firm's serials

**How it showed.** The thief of an admin key sent one edit with the serial 2^64 - 1. The firm was expelled and admitted again with a new key, and could
never edit again, since an expelled firm's serial is kept.

**The cause.** Only joint edits were limited to a step of 65,536.

**The fix.** Any serial above 2^63 is limited to that step too. A thief can jump to 2^63, and would then need 2^47 edits, at two for each lane and ledger.
Limiting every edit is simpler, but a history in which some firm chose a time as its serial would then no longer replay.

**The test.** `a_firm_that_is_admitted_again_can_edit_whatever_serial_the_thief_of_its_old_key_used`. Its thief's edit is now passed over, so it asserts
that, and goes on with the highest serial that a ledger takes.

**The cost.** A rule of apply has changed. A history in which an edit jumped to above 2^63 no longer replays, and while nodes of 0.1.0 still run, an admin
who sent such an edit would part them from the newer ones.

## In the command

**How it showed.** A node reported the firm's last serial as 2^64 - 2, and `trust propose` signed the next.

**The fix.** `plan` and `propose` refuse a serial above 2^63 plus 65,536 for each millisecond since 1970. That also protects a firm whose network
still runs 0.1.0. The bound grows because a liar could name a fixed one, after which the command would refuse the true next serial.

**The test.** "cannot use up the firm's serial numbers", in `tests/wallets/an_admin_signs_only_what_was_asked.test.js`, failed before and passes now.

**A failed attempt.** The first bound lacked the 2^63. A thief's jump to 2^63, which a ledger takes, would have locked the firm out of the command.
A control now makes that jump.

## An edit that was kept back

**How it showed.** After those fixes the serial was still the node's word. A node that added 100 to it could keep the signed edit back, and undo
the firm's next edit with it. It could also have a motion follow a decision that was yet to come.

**The fix.** A header commits to each firm's latest edit and to the firms' last decision, through the hash of the state. The new route
`GET /v1/trust/motions` gives the bytes under that hash, with seals, and the command takes both fields from them. The proof need not be fresh, since
an old one only makes the edit void. It is read before the rules that a motion copies, for the same reason. Any quorum's seals do, because a
firm may be editing its quorum set after that set has failed.

At first it took a whole quorum's. That brought [bug 38](bug-38-a-withheld-seal.md) back for the command: while a liar withheld its seals, a firm could not draft the
replacement of its lost key, and `withheld_seals_with_real_processes.rs` failed every time. The seals of all that two quorums share now do, since one of those is honest.
No commits are asked for. An honest node's serials are true ones even if it went by a restart.

**The tests.** The last three of `tests/wallets/an_admin_signs_only_what_was_asked.test.js`. The first was marked as expected to fail until then.

**The cost.** A new route. Every new edit follows the map from the genesis, so after a restart of the network each needs `--restarts-in`. A node of
0.1.0, or one that lacks such seals on its last ledger, cannot give the proof. `--unproved-serial` then takes its word, which is for one's own node.
