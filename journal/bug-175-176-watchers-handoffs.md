# Bugs 175 and 176: an overdrawn share, and an answer that is owed (open)

## 175: a watcher's handoffs overdraw its firm's share at another firm

At ten times what starved machines can do, the watcher of `small.toml` sends to other firms' validators, probably because its own have refused its handoffs. Those then hold its messages back, and the oracle of fair service fails the run.
By reading, each small handoff is charged to the share that the firm's own batches need there too. So `ten_times_the_capacity_…` now stops before it gets to its p99, which is bug 147's.

Three changes did not help: giving up on no packer by the clock while busy, at most 128 KiB in flight to another firm while busy, and no fast retransmit while busy. The watcher may not count as busy itself.

## 176: a node owes an answer where only a few links are left

In `slots_close_in_time_over_drawn_paths_among_seven_regions`, a node still owes an answer long after the healing. In one build that was the watcher, and in another a validator. The cause was not traced, and the test
has passed and failed as timing changed. Having a watcher prefer packers that it hears did not end it. The test is expected to fail.
