# Bug 1623: receipts that nobody can seal hold up other old receipts (open)

**Found by** an independent test of the fix of [bug 1501](bug-1501-many-receipts-at-once-got-none.md), which caused it.

**How it showed.** A firm was stalled, and 60 clients waited at one node for receipts that would convince it. Other old receipts, whose seals that node had to ask its peers for, took 2.5 to 18 s there, and in a second run some did not come within 20 s.
Before that fix they took 0.2 to 3.4 s, and at worst 5.5 s in a second run. Each run asked for six, on a busy machine. With nobody waiting they take 0.2 s. No answer was wrong.

**The cause.** The hopeless ledgers hold all 12 places of `api/seal_requests.rs`. Repeats may have only half of those, but a request that was given up after 3 s is forgotten, so its repeat counts as new. A free place goes to whoever asks first.

**Why it is open.** The fix of bug 1501 was kept, since that bug was worse: the node gave no such receipt for as long as clients kept retrying. No other fix was tried. Places could go in turn to the ledgers that have waited longest.
`GET /v1/ledgers/{sequence}/seals?gather=true` takes no place, and is still unpaced but for the limit of 50 a second.

**The test** is the last of `unanswered_requests_for_seals_slow_down`, among the node's own tests, and is expected to fail. Its clock is made up, and the other ledger always asks last, which is the worst case.
