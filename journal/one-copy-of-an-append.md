# One copy of an append

**The problem.** A gateway sent each append to two nodes, so that one which dropped it would cost no time ([bug 84](bugs/bug-84-a-node-that-drops-payments.md)). Both put it in the ledger.
At full size each node received 1,120 bytes for an order, and links of 100 Mbit/s collapsed at 7,500 orders a second. In the collapse gateways made it worse in two ways: they sent every
append to two more nodes each second, and they downloaded each ledger from all three of their nodes.

**The bounds.** A first node that is dead or withholds should cost about 0.2 s, and one that lies in any way under 1 s. While links are full, nobody should send or download more.

## The options

| | Bytes | A withholder costs | Verdict |
| --- | --- | --- | --- |
| Two copies | Twice | Nothing | The old design |
| One copy, and another once it is overdue | Once | A whole confirmation, about 1 s | Misses the bound |
| The second node holds a *spare*, and packs it unless it sees the first's batch | Once | 0.1 to 0.2 s, calculated | Not built |
| **The gateway asks the second node what it has seen** | Once | 0.2 s | Built |

The spare saves one short round trip. But it needs a new state in the mempool, with timers, a bound, a share of the lane and a part in admission. The node must also pass batches on to leaders, and tell the gateway when to swap roles.
A question needs none of that. The node's part is one read of its pool, which keeps no state and changes no message between nodes, and the gateway uploads each append once. All the policy is in `trellis_client::dispatch`, a value with
time as an input, which the simulator's tests drive against real replicas. A node of an earlier version answers 404, which counts as "cannot say", so the append gets two copies as before.

Passing the batch on to leaders was left out. It would cut the cost of a batch that is shown to the lookout alone from 0.7 s to perhaps 0.3 s, and the bound is 1 s. That limit cannot be much shorter, since a large firm's batches are listed only
once nearly all voters have acknowledged them.

## Telling a slow network from a faulty node

A lookout sees the same in both. The gateway can tell them apart, since a slow network makes *every* node slow, and no liar can slow the quickest. These are from the model in `dispatch/tests.rs`: 2,400 appends in a minute, and the extra copies in the ledger.

| Each step keeps those above it | Batches queue for 5 s, two nodes | The queue grows by 0.1 s a second, three nodes |
| --- | --- | --- |
| The limits grow with the quickest node's wait, and whatever is overdue is sent again | 16% | Not run |
| Only one probe is sent again, until a later append overtakes the rest | 12% | Not run |
| An append keeps the most slack that it has had, and Karn's rule for all samples | **100%** | Not run |
| The newest accepted append is always a sample | 3.5% | 28% |
| While there is slack, one copy for 16 appends | 3.5% | 7% |
| That ration only from 2 s of slack on | 3.5% | 12% |

Karn's rule by itself failed: once every append had been sent again there were no samples, and the timeout never grew. A budget of copies that is always in force was rejected, since a lying lookout could spend it with false alarms, and then withhold.
The first ration had that very flaw at ordinary waits of 1.1 s: in the lab a node that was cut off from its peers cost 3 s, and in the model 2.2 s. Hence the last row, which the model holds to under 1 s.
Two liars, as packer and lookout, first cost 15 s, because the honest third node had been blamed as often as they. A round now goes first to nodes that have not failed that append, and they cost 2.3 s.

## Downloads

A node that stood by was read whenever it showed a ledger that the books lacked after 0.2 s, eight ledgers at once, and again at once after it had lost. With slow links that is always. A challenger now gets one ledger at a time until it wins,
and a loser rests eight times as long as its download took, unless the books stand still for twice that. With three links that each carry four ledgers a second, 100 ledgers took 299 downloads before, and 137 after (`tests/gateway/one_copy.test.js`).

## What it gained and cost

**With all 137 nodes and capped links, the collapse is gone at the rates that were tried.** In three runs each, an outer node received 805 to 838 bytes for an order at 2,000 a second, against 1,801 and 1,813 before in the two undisturbed runs.
At 3,000 a second a remittance's p99 was 3.1 s (2.9 to 4.0), against over 30 s. [Full links on one machine](full-links-on-one-machine.md#with-one-copy-of-each-append) has the method and the table.
Those builds differ in more than this change. One earlier run of this change alone, on `small.toml` at 400 orders a second and a crowded machine, gave 1,440 bytes before and 647 after.

The costs in waiting are from the simulator, with seven firms and 100 appends (`one_copy_of_an_append_is_enough.rs`). Each is the slowest append, against a gateway that prefers the faulty node least, for two seeds. Among honest nodes, none of 400 appends got a second copy.

| The first node | Cost, ms | Second copies |
| --- | --- | --- |
| Hangs | 205, 140 | 5, 5 |
| Reaches the lookout alone | 470, 410 | 11, 15 |
| Lets its batches reach two peers | 170, 640 | 5, 6 |
| Forks its lane | 660, 195 | 8, 5 |

On real processes, at 40 orders a second on `small.toml`, the largest firm's first node failed for 2 s at a time. These are the slowest of 30 to 60 payments within a firm, in seconds. Each row is one run, so differences of 0.3 s are noise.

| Gateways | Calm | It hangs | It is cut off from its peers | It withholds batches | It is killed | Second copies, and appends sent again |
| --- | --- | --- | --- | --- | --- | --- |
| Two copies | 1.49 | 1.10 | 1.27 | 2.52 | 1.32 | All, and 309 |
| One, with the first ration | 1.33 | 1.21 | **3.04** | 1.29 | 1.24 | 73 and 7 |
| One | 1.29 | 1.22 | 1.20 | 1.50 | 1.19 | 109 and 0 |

## What is left

- Where appends take over 1 s, each 0.1 s more adds 0.2 s to what a faulty node costs.
- With only two nodes, a liar can have the honest one blamed in turn. The costs stay within the bounds, but they never end. A third node ends them.
- If a network confirms in well under 1 s, and batches then queue for 0.2 s or more, appends go twice until the wait passes 1 s.
- It has not run at full size, with a machine for each node.
