# Bug 1171: a liar could give a sound validator amnesia, in two more ways

**Who found it.** [Bug 160](bug-160-a-vote-that-only-the-log-had.md) left both unstaged. Each failed at its first seed.

**How it showed.** After a power cut, a node's disk held a vote of its own that its journal lacked, and the node gave it to whoever asked. Shown that vote, it took its journal for an old one.

**The cause.** The proof of a change of the map was saved before the journal was synced. And a start looked for such votes only in the certificates of its last 76 ledgers, so a second start after a long replay missed them.

**The fix.** A node closes a ledger that may change the map only once its votes in that slot are durable. A start also looks at the ledgers that follow its last journalled vote.

**What it costs, and what is left.** A change of the map waits for up to one more write. The second case remains for a node whose lost vote was itself its first after a long replay, and that then replays as far again and restarts without signing.

**The test.** `the_proof_of_a_change_has_no_vote_that_the_journal_lacks` and `nor_can_it_after_a_long_replay_and_a_second_start`, in `sim`.

**An attempt at what is left, which was undone.** A node closed the slot of its first vote after a long silence only once that vote was durable. But the fault could not be staged without that rule either.
In ten simulated runs with syncs of 200 ms, power failed 200 to 830 ms after such a vote, and no log held a certificate with it before the journal did.
