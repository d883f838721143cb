# Bug 850: two credits share a reviews id after a restart

**Open.** No mend has been tried.

**Who found it.** An independent test of the operators' tools.

**How it shows.** A new credit's review has the id of a lost one.

**Who is affected.** A firm whose ledgers an unproved restart gave up.

**The cause,** by reading: a review's id follows from its ledger's number and its place there.

**The test.** `tests/open-bugs/restarts/bug_850_two_credits_share_a_reviews_id_after_a_restart.py`, which is expected to fail.
