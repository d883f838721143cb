# Bug 199: two drawn runs make no progress (open)

Of 8,000 fresh seeds at `f306c259`, from 7300000 on, none broke a promise of safety, and two broke that of progress. In both, the run ends by silently cutting links for good, until the quorum is connected only by long paths.

| Seed | What the trace shows |
| --- | --- |
| 7301773 | Five validators stand in a line. The two at its ends need each other, and were behind when the links were cut. Both accept slot 38, and each acceptance reaches only its neighbour. The three between them have closed that slot, so none asks for it, and a summary is answered only from what its receiver holds |
| 7304269 | Eleven nodes each hear three or four others. Ledgers close, but each slot is open for 3 to 5 s, and one node's fresh payment is not confirmed in time. This looks like [bug 111](bug-111-slow-ledgers-and-failing-firms.md), and was not traced further |

`laggards_that_need_each_other_catch_up_though_four_links_apart` stages the first, and is expected to fail. Its control, in which the two are linked, passes. So did a first attempt at the test, whose cuts were noticed and whose laggards were further behind.

A mend would pass a laggard's summary on through nodes that are level. That changes what nodes send each other, so it was not tried just before a release.
