# Bug 83: a node found out late that it was cut off

**How it showed.** The outside check saw a node hold requests for 6.6 s behind a cut, where 3 s are promised.

**The cause.** A poll that a third of the peers have answered waits four times as long, since the silent ones then probably block everyone. Peers that had
answered were never asked again, so a cut in the middle of a poll got that long wait too.

**The first fix.** A poll goes on pinging those who have answered, and one that then falls silent counts toward the short wait.

**Test.** `a_cut_that_comes_during_a_half_answered_poll_is_found_within_three_seconds`.

**Cost.** While a poll is failing, each trusted peer gets four pings a second, where only the silent ones did.

## An even split on slow links

**The cause.** Half of the peers answer, so the poll gets its longest wait, which on links of 800 ms is 3.8 s. That wait is meant for peers that are only slow.

**The fix.** Slow peers still send something. If a blocking set has sent nothing at all, the poll ends after 1.6 s, or one and a half answers' time if that is longer. Since probes go by lot, such silence also begins a poll by itself once a slot is due.
An assertion beside the limits adds the times up to 3 s.

**Test.** `an_even_split_is_found_within_three_seconds_on_slow_links_too` was expected to fail, and now passes.

**Cost.** Needed peers that all fall silent for about 2 to 3 s now have a node send its clients away, where on slow links it waited longer.

**What no fix can do.** Beyond round trips of about a second, a probe and a poll do not fit in 3 s. A node that is given no processor cannot tell its peers' silence from its own deafness, so it counts only the time in which it
listened, and a frozen one tells its clients nothing. They need a timeout of their own.

## Still open: a node that is short of processor time

The argument above covers a frozen node, but not one that takes a turn each second and reads its sockets in it. That one counts only 300 ms of each second, and so misses the 3 s.
The test `a_node_whose_every_turn_is_late_finds_a_cut_within_three_seconds_too` is expected to fail. A fix must know that all which arrived in a gap has been read before it counts the gap, or overloaded nodes would send their clients away. None was tried.
