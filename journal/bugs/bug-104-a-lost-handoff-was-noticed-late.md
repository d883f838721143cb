# Bug 104: a lost handoff was noticed late

**How it showed.** Under `workloads/peak-liars.toml` on `meridian.toml`, the last two phases had a p99 of 5.9 and 5.6 s. Many of the slowest payments had
gone to validators whose lanes were still left out for the lie of the phase before. Their traces show 3.7 to 6.8 s as `lost_ms`.

**The cause.** Such a validator hands its payments to another firm's, which may be the next liar. It gave a handoff up only after a window of ledgers
and one more. On busy machines 13 ledgers take over 5 s, since only a few slots are open at once.

**The fix.** A handoff is also given up once a ledger that was proposed two intervals and 600 ms after it has left it out. As before, that takes 1.5 s at least.

**The test.** `a_lost_handoff_goes_elsewhere_in_time_though_ledgers_are_far_apart`, which fails without the rule. The run at full size was not repeated for this change alone.

**The cost.** A packer that is only slow loses its turn sooner, and its payments are then packed twice. No format changed.
