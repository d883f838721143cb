# Bug 148: sudden trouble on links takes payments over 5 s (mended for delay)

**How it showed.** On `small.toml` at 1,000 payments a second, 300 ms more on every link took the p99 to 8 to 12 s, with 6,000 refusals as `overloaded`.

**The cause.** The lane window took slow slots for full links. It now [goes by arrivals](../window-of-arrivals.md).

**The tests** are in `slow_slots_make_larger_ledgers.rs`. The p99 is 2.8 s at 1,000 and at 6,000 a second, and no payment is sent twice. Without the acknowledgements it is up to 6.3 and 10.4 s.
One run on real processes, at 1,000 a second on a busy machine, had a p99 of 2.8 s and no refusal.

[Rounds now allow for the lateness of earlier slots](../late-slots-lengthen-rounds.md), which took the worst p99 of twelve seeds from 6.1 to 3.3 s.

**Still open.** With all clients at a watcher nothing is refused, but the payments of the delay's first three seconds were all confirmed 5.4 s after it began, and the p99 is 5.2 s. Later ones take under 3.7 s.
That was not traced. Its one seed has passed since [repair by exchange](../repair-by-exchange.md), but failed with one form of that, so it is near its bound.

On real processes, 40% loss into three needed firms gave a p99 of 31 s, and a firm whose large packets vanished kept some of its own clients waiting 26 s. Neither was run again.
The simulator stages the loss, in `…_lose_two_packets_in_five`, which is expected to fail. [Repair by exchange](../repair-by-exchange.md) has the figures. With 600 ms more on every link it shows a p99 of 6 to 10 s.
