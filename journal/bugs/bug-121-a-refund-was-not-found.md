# Bug 121: restored books said that a remittance had never been received

**How it showed.** In [the outside check](../outside-check.md), a back end retried a refund just after its firm's books had been restored. It got `not_found`, which says not to try again,
although the remittance had been received. No money moved.

**The cause.** A refund looked its remittance up before anything asked whether the books were ready, and these had yet to post that ledger.

**The fix.** Books that do not find the remittance answer `paused` or `try_later`, unless they were ready before they looked. One that they do find is treated as before.
The partners' side of a refund already asked first.

**The test.** `only_books_that_are_ready_deny_that_a_remittance_was_received` failed before, and passes.

**The cost.** One more query for each refund.
