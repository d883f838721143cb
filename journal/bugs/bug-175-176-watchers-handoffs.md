# Bugs 175 and 176: an overdrawn share, and an answer that was owed

## 175: a watcher's handoffs overdrew its firm's share at another firm

**How it showed.** At ten times what starved machines can do, the watcher of `small.toml` sent to other firms' validators. Those held its messages back, and the oracle of fair service failed the run.

**The cause.** It gave up on a packer by the clock, though its payments were only queueing there.

**The mend.** The clock runs only from when that packer last sent an earlier payment of the watcher. A packer that trickles is still given up after two windows of ledgers. The test is `ten_times_the_capacity_…`.

Three earlier changes did not help: giving up on no packer by the clock while busy, at most 128 KiB in flight to another firm while busy, and no fast retransmit while busy.

## 176: a node owed an answer where only a few links were left

**How it showed.** In `slots_close_in_time_over_drawn_paths_among_seven_regions`, a validator's payment stayed pending for good.

**The cause** had nothing to do with watchers. Its batches crossed three links, and stopped. The next node could get them only from `m01-3`, and never asked that one. The two partners of an exchange are of
different firms, and `m01-1`, which kept making offers, was always the first.

**The mend.** Once the other firms have all had their turn, a colleague of the first partner is asked as well. That test now passes.

With six more seeds than the test has, seed 17 also left an answer owed on one build. It passed on the next, in which leaders list early, and was not traced.
