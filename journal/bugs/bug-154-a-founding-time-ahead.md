# Bug 154: a founding time in the future was accepted, and every gateway payment then expired

**How it showed.** `founded_ms` was three hours ahead, as when local time is taken for UTC. Close times never go back, and gain one second in eight on a clock that is
behind them. So for about a day, every expiry that was reckoned from the real time was already past.

**The fix.** `trellis genesis` and `trellis init` refuse a founding time that is 2 s or more ahead of their machine's clock, which also catches microseconds.
`trellis genesis` refuses one before 2001, which catches seconds. `init` does not, since such a genesis may be stored already, and only misdates the first balances.

**What lost.** Letting the network wait for its founding time. A time in microseconds would then look like a stall.

**The test.** `a_founding_time_that_is_ahead_or_in_another_unit_is_refused`.
