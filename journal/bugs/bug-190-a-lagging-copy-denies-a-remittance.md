# Bug 190: a copy of a gateway that lags denies a remittance

**How it showed.** In [the outside check](../outside-check.md), a copy of a gateway served from books of its own, beside the firm's other two. The back end heard of a remittance by webhook, and asked for its refund.
The copy had not yet posted that ledger, and answered 404 `not_found` with `retry: false`. So the back end gave the key up. That befell 11 keys of 201,139 in one run, and 1 of 40,675 on `be8ac896`.
One decision on a review got 404 from a copy too.

No money moves wrongly, and the key is not used up. But a refund that was wanted may not be made, and a key that one gateway has confirmed gets an error from its copy. That breaks promise A1.
No gateway that shared the firm's database did this, and none after a restore or a failover.

**The cause.** `Remittances::refund` looks the remittance up in the gateway's own books, and answers before the writer is asked. So no append shows that those books are behind.

**The mend.** A refund gets `not_found` only once the books have a ledger that closed after the request came, and `try_later` if none comes in 10 s. An empty append wakes a resting network for that.
The trial `gateway-stale-refund` failed before that. The campaign was not run again.

A decision on a review, a block and an erasure now go by the same rule, `find_in_the_present`. `clones.test.js` has the first two.

**What is left.** A read at a copy on another database shows an earlier ledger, as one at any replica does. Making each miss wait for a ledger would slow the common question of whether a customer exists.

A later outside check found that one database does not rule it out. If a twin gets no ledgers just when their database is restored, it has not seen the books go back. It then says `not_found` of a payment
that the other has confirmed, and shows the balance from before it. `saving.test.js` showed that in three runs of four. Killing or pausing the other twin, or crashing the database, gave `try_later`, as it should.
Asking for a payment now goes by the rule too. The earlier balance is left.
