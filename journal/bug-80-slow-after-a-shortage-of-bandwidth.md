# Bug 80: the network stays slow after a shortage of bandwidth

**Still open. No fix has been tried in the project yet.**

**How it shows.** On `small.toml` with links of 11 Mbit/s, the p99 is 9.8 s from 15 to 25 s after a shortage has ended.
`payments_are_prompt_fifteen_seconds_after_a_shortage_on_links_that_are_half_full` is expected to fail.

**The cause.** A lane releases its whole window at once, and nodes ask for batches that are only late. One to three uplinks are then overfull at any time,
and each ledger waits for the fullest.

**What to try.** Pace a lane that has lately been late. In the review's trials that passed this test, but did not reach 15 s at a third of the full size.
