# Bug 84: a node that dropped payments cost each of a gateway's 3.7 s

**How it showed.** The first of `nodes` answered `pending` to every payment, and dropped it. Each waited to be sent again.

**The cause.** A node became the favourite by saying that it took payments on, and nothing took that back.

**The fix.** When a payment that this gateway gave to its favourite is overdue, the next node becomes the favourite, and gets the overdue
payments at once. A twin's payments do not count, or two gateways would push each other back to the liar. Nor does a late answer win the place back.

**The test.** `tests/gateway/lies_cost_little.test.js` failed before and passes now.

**What it cost.** The ids of the last eight seconds' payments, in memory. A stall of the network also moves the favourite on.

**What is left.** The payments that are sent before the first is overdue still wait 2 to 3 s, once. A node that delays payments by less
than 2 s is not noticed. Sending every payment to two nodes would end both, and double what the network carries.

**Attempts that failed.** None.
