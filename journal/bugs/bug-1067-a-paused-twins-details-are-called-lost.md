# Bug 1067: a paused twin's details are called lost (partly open)

**Found by** an independent test of [the spare copy](../the-spare-copy.md).

**How it shows.** During a failover, one twin was paused for 4 s. The other showed `details_lost` for as long, and sent 6 of 13 webhooks without details.

**The cause.** Each twin has only the details that it wrote, and none waits for another.

A twin also rolled back what it had put back, whenever the other had saved the ledger first.

**The fix.** That transaction is committed. And a gateway that misses a webhook's details asks its twins through the database, and holds that webhook until each has put back all that it has, or for 60 s. See `books/recalling_spares.rs`.

**What is left.** Reads still show `details_lost` meanwhile, and webhooks do after 60 s, or if the restored database has never seen that twin. A paused twin cannot be told from one that is gone. Writing to every twin's copy before each answer would let any twin stop the others.
Answering reads with `try_later` for those 60 s was weighed too. It only puts the same answer off, and hides the customer's other fields meanwhile.
A change to such a customer once made the loss final, which is [bug 2403](bug-2403-a-change-made-a-twins-details-stay-lost.md).

**The tests** are in `tests/gateway/details_outlast_a_restore.test.js`. The one for reads is expected to fail.
