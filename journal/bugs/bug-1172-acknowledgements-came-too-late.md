# Bug 1172: over long paths, ledgers closed and took no payment

**Who found it.** `slots_close_in_time_over_drawn_paths_among_seven_regions`, at seed 8, once other mends had moved its run. [Bug 176](bug-175-176-watchers-handoffs.md) had left a like failure untraced.

**How it showed.** Seven validators, nearly all needed, were joined by a few links. Ledgers closed three times a second, all empty, and payments at five nodes stayed pending for two minutes.

**The cause.** Every node held the batches, but neither leader ever had a quorum's acknowledgements when it proposed. One voter heard its leader over a link that worked only that way, so it sent its word into that link, unsigned, and no relay carried it.
The words for the other leader crossed four links. They were timed by the length of the direct link, and came 20 to 50 ms after each proposal.

**The fix.** A voter that has carriers signs its word for them unless the leader answers its pings. One that depends on relays tells such a leader a whole slot's time ahead, up to the usual three turns.

**What it costs, and what is left.** More acknowledgements, only where links are broken. The case is not staged by hand, and that test's runs move with the node, so it may no longer reach this bug. Seed 17 of bug 176 was not replayed on its own build.

**The test.** `slots_close_in_time_over_drawn_paths_among_seven_regions`, in `sim`.
