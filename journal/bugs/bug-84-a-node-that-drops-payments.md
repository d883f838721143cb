# Bug 84: a node that dropped payments cost each of a gateway's 3.7 s

**Ended** by [the gateway's engine](../the-gateways-engine.md), which sends each append to two nodes. Before that it was mended only where the network confirms quickly: see [below](#what-the-hedges-left-open).

**How it showed.** The first of `nodes` answered `pending` to every payment, and dropped it. Each waited to be sent again.

**The cause.** A node became the favourite by saying that it took payments on, and nothing took that back.

**The fix.** When a payment that this gateway gave to its favourite is overdue, the next node becomes the favourite, and gets the overdue
payments at once. A twin's payments do not count, or two gateways would push each other back to the liar. Nor does a late answer win the place back.

**The test.** `tests/gateway/lies_cost_little.test.js` failed before and passes now.

**What it cost.** The ids of the last eight seconds' payments, in memory. A stall of the network also moves the favourite on.

## The first payments, and a node that only delays

That left the payments which were sent before the first was overdue waiting for 2 to 3 s. A node that held each for less than 2 s was never noticed.

**The cause.** Only time was taken as evidence, and a limit that is safe on a slow network is long.

**The fix.** Up to five payments a second that have waited 0.2 s are copied to the next node, as probes (`submitter/hedges.rs`). A network that is only slow
settles payments in about the order in which they were sent. So if a probe is settled while earlier payments still wait, those are copied at once. If they
outnumber those that the favourite got through in that posting, it loses its place. This needs no estimate of the network's speed, which a node that delays
from the start could spoil.

**The tests.** In `lies_cost_little.test.js`, the first payment waited 2,183 ms before and under a second now, and a node that holds payments for 0.6 s kept its
place before and loses it now. The tests of `hedges.rs` play a model of the network at several rates and speeds.

**What it cost.** Where a confirmation takes over 0.2 s, each gateway sends five more payments a second. For 45 gateways that is 4% of the peak, which was not
measured at full size. The favourite can move to a node that is honestly 0.2 s quicker. A gateway with under five payments a second copies every late one, so nothing is
overtaken. A node that drops them then stays its favourite, and costs each 0.2 s. Payments that were not probes wait for one more confirmation, once, which on a slow
network is more than half a second. No gateway can spare them that without copying all: until a probe has been confirmed, a drop looks just like a slow network.

**Attempts that failed.** Two probes a second, and one for every 32 payments. In the model, a gateway with ten payments a second used up its savings, and a payment
then waited 600 ms. Sending every payment to two nodes was not tried, since it would double what the network carries.

## A node that drops only some

The favourite lost its place only if one posting left more of its payments behind than it got through. A node that dropped one in ten kept it for good, so the cost was not paid "once", as the guide says.
Now each payment that is left behind is a debt, which a hundred that get through pay off, and a debt of more than eight costs the place. `a_node_that_drops_only_some_payments_loses_its_place_too` failed before, and passes.
A node that drops under one in a hundred still keeps its place. An honest one that is overtaken by 0.2 s that often now loses it.

## What the hedges left open

The guide said that a lying node costs under half a second, and the finding holds it to that for payments. Where a confirmation takes a second, a payment that is dropped and is no probe costs over a second more.
`on_a_slow_network_too_it_costs_under_half_a_second` is expected to fail.

**Why we know no fix.** To cost under half a second, a payment must reach an honest node within half a second of being sent. Take two runs on a network that confirms in a second: in one the favourite is honest, and in the other it drops
that payment. For the first second the gateway sees the same in both, since a node says `pending` only of what it was given itself. So it must send the copy in both, and so for every payment. That doubles what the network checks and
carries, which would cost far more than it saves. A node could instead say whether it has seen a payment in a peer's batch, but that needs an index of all open batches, and a question for each payment.

## How it ended

On a settlement account one append carries hundreds of orders under one signature, so the copy that was too costly for each payment is cheap. Every append goes to two nodes at once, and the hedges, their model and
its expected failure are deleted. `while a node drops payments, none has to be sent again` in `tests/gateway/lies_cost_little.test.js` holds on a network of any speed below a second, since it counts and does not time.
The price is that both nodes may put the append in their batches, so its bytes can travel and be stored twice. Two nodes that drop together cost a second.
