# Bug 93: a slow back end could lock the books, and stop its webhooks for good

**How it showed.** By reading the change that has webhooks of decisions wait for the beacon ([bug 24](bug-24-a-restored-image-pays-again.md)), which was
never released without this fix. It took a round of webhooks that had a decision and ran out of time. On SQLite nothing could then be written for 5 s, not even a
payment. The round's results were lost too, so the same events came again, taken or not, and did the same for as long as the back end was slow.

**The cause.** Decisions came last in a round, and shared one wait for the beacon, which begins with a write. If it began at the deadline, it took the only
writer and was never polled again. But it was kept until the round had recorded its results, which needs that writer.

**The fix.** The wait begins with the round, beside the other events, and is dropped at the deadline. So decisions no longer queue behind slow calls either.

**The test.** That of `slow_receivers_stop_nothing.rs` failed before and passes now.

**What it cost.** A back end may get 128 calls at once in place of 64, if half of them are decisions.

## Calls were cut short

**How it showed.** By reading, in an attack on that fix, and then in two tests. A back end has 10 s to answer, but all calls of a round shared one deadline of 11 s.
With a beacon that takes 6 s and a back end that takes 6 s, a decision was delivered and then counted as failed, in every round for as long as both stayed so slow.
And behind 64 slow calls the next were cut off too, while those that were never made counted as failures, and were put off for up to ten minutes.

**The fix.** No call is cut short. Calls start only in the first second, and the events that are left go back to the queue as they were. For decisions that second
begins once the beacon has paid, and their lease is renewed then. Decisions and other events record their results apart.

**The tests.** The last two of `slow_receivers_stop_nothing.rs` failed before and pass now.

**What it cost.** One more write in a round with a decision. A round can last 22 s in place of 11, if the beacon and the back end both take all their time.

A round still ends only when its decisions have been told or put off. So while every round has one, a gateway sends 512 webhooks for each
payment of the beacon, or in 10 s if the beacon cannot pay. They are late then, and none is lost.
