# Bug 199: two drawn runs make no progress

Of 8,000 fresh seeds at `f306c259`, from 7300000 on, none broke a promise of safety, and two broke that of progress. In both, the run ends by silently cutting links for good, until the quorum is connected only by long paths.

| Seed | What the trace shows |
| --- | --- |
| 7301773 | Five validators stand in a line. The two at its ends need each other, and were behind when the links were cut. Both accept slot 38, and each acceptance reaches only its neighbour. The three between them have closed that slot, so none asks for it, and a summary is answered only from what its receiver holds |
| 7304269 | Eleven nodes each hear three or four others. Ledgers close, but each slot is open for 3 to 5 s, and one node's fresh payment is not confirmed in time. This looks like [bug 111](bug-111-slow-ledgers-and-failing-firms.md), and was not traced further |

`laggards_that_need_each_other_catch_up_though_four_links_apart` stages the first. Its control, in which the two are linked, passes. So did a first attempt at the test, whose cuts were noticed and whose laggards were further behind.

Seed 2606002799 at `2185c953` is of the same kind. A needed validator was one ledger behind when its links were cut. It lacked the seals of two validators that were three links away, and its neighbours had closed that ledger without them.
`a_needed_laggard_gets_seals_from_four_links_away` stages that.

**The fix.** A node that has closed the slot now asks further on, if its asker has closed nothing for a second. It sends a summary of those slots to a neighbour that the asker does not hear, and names only the authors that neither of them hears.
That set shrinks at every step. Such a summary says that its slots are late and its sender is not, which no other does, so no message changed.
Sending a lagging author's last statements to every partner was rejected. It brings no seals, and each dead node's last words would be sent again every two seconds.

**What it costs, and what is left.** Up to two summaries a second for a stuck peer that lacks some of its links, and nothing for nodes that are merely down. A summary names only validators, so past the first relay this way does not lead through watchers.
The slow slots of seed 7304269 are not mended.

**The case of the watchers has been staged.** With two watchers in a row between two laggards that need each other, one stayed at ledger 8 of 65 for two minutes. It caught up once the first relay also named the watchers that it does not hear.
`laggards_that_need_each_other_catch_up_through_two_watchers_in_a_row` stages that, and is expected to fail.

**Tried, and left out.** In `ask_further`, the first relay added all watchers but itself and its asker to the `unheard`, and asked only if some of those that it does not hear were validators. The staged test then passed, and so did the seeds 0 to 2049.
But summaries then name watchers, which they never did, and drawn runs move. There was no time for a campaign of fresh seeds, or for the simulator's other tests.

Seed 2701120349 looks like these, and fails at `c65f484a` too. An independent test found it among 10,000 fresh ones. It was not traced.
