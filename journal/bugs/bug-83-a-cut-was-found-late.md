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

## A node that is short of processor time

**The cause.** The argument above covers a frozen node, but not one that takes a turn each second and reads its sockets in it. That one counted only 300 ms of each second, and needed a probe and then a poll.

**The fix.** Before each turn the driver says when the last turn's votes had been written, and up to when the sockets have been read (`Listened`). A late turn with waiting clients begins a poll at once. That poll
fails when its pings have been out, by those two times, for 1 s while most peers have sent nothing, or for 1.5 s while a blocking set has sent nothing or most have not answered.
Two things keep an overloaded node from blaming its peers. Only pings of a late turn count, so one pause of a whole machine is not enough. And a peer of which a turn has taken 110 messages does not count, since more may wait in its socket.

**Tests.** `a_node_whose_every_turn_is_late_finds_a_cut_within_three_seconds_too` was expected to fail, and passes. `so_it_does_whatever_the_gap_up_to_a_second_and_in_an_even_split_too` tries 70 gaps, and
`a_late_node_that_cannot_get_through_its_sockets_does_not_count_the_gaps` is the control. No test in CI covers the real driver's part. It was tried by hand on ten processes, of which one ran for 40 ms at a time and was then cut off:

| Stopped for | Requests were held before | With a first form of the fix | Once lateness counted without clients too |
| --- | --- | --- | --- |
| 0.5 s | 2.1 s | 1.5 s | 1.9 s |
| 0.7 s | 3.4 s | 1.6 s | 1.7 s |
| 0.9 s, twice | 4.1 and 4.9 s | 3.0 and 1.9 s | 1.3 and 1.0 s |

**Cost.** Each late turn with waiting clients pings all trusted peers, where it pinged one. If all nodes are so starved that most answers take 1.5 s, they send their clients away, as a healthy node among them always did. No format changed.

**What no fix can do.** Say that turns are T apart, and a cut comes just after the answers to one turn's pings. The next turn sees those answers, so only the one after it can see any silence, 2T after the cut.
So no node with T over 1.5 s can keep to 3 s. Between 1 and 1.5 s, a node that hears nothing does keep to it by the rules above, but an even split takes three turns: one turn's silence of a few peers is no reason to send clients away.
A node that is heard by nobody, and also gets more votes than it can read, cannot know that no answer is among them. It goes by the slow clock, as before.

## A bug that this fix caused

**Two pauses of a whole machine made every node on it say `stalled`.** The first pause made a turn late, and its pings then sat out the second, together with the peers. Lateness was also remembered until the next client came, however long that took.
Ten real processes under load, on four shared cores, were stopped for 0.5 s, let run for 2, 10 or 50 ms, and stopped for 1.7 s. In 15 such pairs they sent their clients away 117 times, where before the fix they never did.

**The mend.** The gaps count only from the third late turn in a row, so it takes four pauses with less than half a second between them. The same 15 pairs then sent no client away, nor did eight single pauses of up to 3 s.
`a_whole_machine_that_pauses_again_at_once_sends_no_client_away` fails if one late turn is enough, and passes.

**Cost.** A node whose turns begin to be late just as it is cut off goes by the slow clock for two more turns. Until then it sees what it would see on a machine that pauses twice.

## What is still open

These miss the promised 3 s. Each has a test that is expected to fail.

- The late turns begin with the cut: `a_cut_is_found_within_three_seconds_though_the_late_turns_begin_with_it`.
- An even split, with turns 1 to 1.5 s apart: `an_even_split_is_found_within_three_seconds_with_turns_over_a_second_apart`.
- Turns over 1.5 s apart: `a_cut_is_found_within_three_seconds_with_turns_over_one_and_a_half_apart`.
- A node that nobody hears, and that cannot read all its votes: `a_late_node_that_nobody_hears_finds_that_within_three_seconds_though_votes_fill_its_sockets`.
  With 100 votes of each peer in a turn and not 128, it keeps to the 3 s (`it_does_so_while_it_can_read_all_their_votes`). No mend was tried: until it has read those votes, it sees just what an overloaded node sees whose peers do answer.

**An attempt that failed.** We let the gaps count from the first late turn, and ended such a poll after 1 s in place of 1.5. The first two of those tests then found their cut. But
`a_whole_machine_that_pauses_again_at_once_sends_no_client_away` failed, and the other two cases stayed as they were. The shorter poll was not tried alone. It would have starved nodes
send their clients away once their peers' answers take 1 s, and so needs a run on a crowded network first.
