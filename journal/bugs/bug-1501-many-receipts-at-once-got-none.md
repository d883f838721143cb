# Bug 1501: a node with many requests for receipts gave none

**Who found it.** An independent check of the promises.

**How it showed.** A node that had caught up lacked the seals on old ledgers, and hundreds of clients waited at it for those receipts. After its links had hung for 6 s, or merely on a busy machine,
every request got `try_later` for as long as the clients kept retrying. In two runs of the script, 163 and 378 of about 1,000 receipts came. The outside check's `receipts` failed so on busy cores.

**The cause.** The node asked each peer for seals 50 times a second, whether or not it was answered. A peer whose queue overflows fines the sender 4 to 16 ms for each request that it drops, and forgives 100 ms a second.
So a node that was held back once was never let in again. It also threw away answers that took over 0.64 s, since it waits for the seals on only 32 ledgers.

**The fix.** Backpressure, in `api/seal_requests.rs`. At most 12 such requests are unanswered, and each is given up after 3 s. One counts as answered only once the node holds enough seals, since a colleague's quick answer says nothing of the other firms.
While no answers come, four requests leave in a second, which costs less than a peer forgives. No message changed. A longer fixed gap was rejected, since it would slow every receipt to the pace of the worst case.

**What it costs, and what is left.** While clients wait for a dozen or more ledgers whose seals nobody has, all who need seals from peers share those four requests a second.
`GET /v1/ledgers/{sequence}/seals?gather=true` still has only the limit of 50 a second, since the node cannot tell when that caller has enough. Gateways call it for one ledger at a time.

**The tests.** `unanswered_requests_for_seals_slow_down`, among the node's own tests, holds the new part to those rates, so it could not be seen to fail first. With the fix, the script got all 1,002 receipts within 20 s,
and the run of the outside check that had failed three times out of three passed. Each was run once.
