# Bug 1003: a new number passed for one that was sent again

**Found by** an independent test of a recorded cluster.

**How it showed.** A restore had lost Cy's name. Later a remittance to Bea's number was held, the number went to Cy, and Cy was paid.

**The cause.** Whatever replaced lost details counted as the same details.

**The fix.** Details that are sent again count as a change. A first fix noted when numbers were given up, under 24 bits of a hash, and missed those whose holder's details were lost too.

**What it costs.** See [bug 309](bug-309-a-held-remittance-paid-the-next-holder.md).

**The test** is "a held remittance pays no new holder of its number…", in `tests/gateway/details_outlast_a_restore.test.js`.
