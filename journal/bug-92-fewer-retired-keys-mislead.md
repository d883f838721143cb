# Bug 92: it takes fewer retired keys to mislead a reader that holds an old map

**Still open. The fix of [bug 38](bug-38-a-withheld-seal.md) caused it.**

**How it shows.** Among four firms that each need three, whoever has two of an old map's keys, and has seen that map's votes, can lead a reader that still holds that map to a false one.
In 0.1.0 that took three keys. `retired_keys_that_are_no_quorum_lead_no_reader_to_a_false_map` is expected to fail.

**The cause.** A reader now takes a change of the map on the seals of all that two quorums share, together with commit certificates. Those are votes on values, and no signature of a third firm
covers the header. So a reader cannot tell such a forgery from a true change whose seal one liar has withheld.

**Why the fix of bug 38 stays.** That halt took one liar, which is within the safety margin. This takes as many keys as could have forked that map while it was in force, and a reader that has never seen a later one.

**What to try.** Tie the header's map to the committed values, or at least to an edit that its admin signed. Nothing has been tried yet.
