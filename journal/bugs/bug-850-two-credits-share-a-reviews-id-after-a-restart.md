# Bug 850: two credits shared a review's id after a restart

**Who found it.** An independent test of the operators' tools.

**How it showed.** A restart of the network gave up deposits of 1 USD. Deposits of 9,000 on the new chain got their reviews' ids, so a decision that was meant for one counted for the other.

**The cause.** A review's id follows from its ledger's number and its place there.

**The fix.** Verdicts in the log name reviews by that id, so posting must keep it. `rebuild` notes the lost ids. The API then answers those with `not_found`, and shows a new review at the same place with a suffix. See `books/review_ids.rs`.
A suffix for every review would have needed no note, but would have changed the ids that back ends hold.

The spare copy keeps the note for good, so books that are emptied or restored afterward still have it.

**What is left.** A firm that empties its books in place of a rebuild never learns which ids were lost.

**The cost.** A row and some memory for each lost review.

**The test.** `tests/operating/a-lost-reviews-id-names-no-other-credit.test.js`.
