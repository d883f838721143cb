# Bug 83: a node found out late that it was cut off

**How it showed.** The outside check saw a node hold requests for 6.6 s behind a cut, where 3 s are promised.

**The cause.** A poll that a third of the peers have answered waits four times as long, since the silent ones then probably block everyone. Peers that had
answered were never asked again, so a cut in the middle of a poll got that long wait too.

**The fix, which is partial.** A poll goes on pinging those who have answered, and one that then falls silent counts toward the short wait.

**Test.** `a_cut_that_comes_during_a_half_answered_poll_is_found_within_three_seconds`.

**Cost.** While a poll is failing, each trusted peer gets four pings a second, where only the silent ones did.

**Still open.** An even split on links of 800 ms is not found in 3 s: `an_even_split_is_found_within_three_seconds_on_slow_links_too` is expected to fail. Nothing has
been tried for it, nor for the clients of a frozen node, who can be told nothing.
