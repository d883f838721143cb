# Bug 313: an earlier change dropped a block

**Who found it.** An independent test of a gateway's books.

**How it showed.** While no ledgers closed, staff set a customer's limit, and then blocked her. The limit was recorded, the block was not, and she paid all that she had. Lifting a block and putting it back did the same.

**The cause.** The writer forgot a waiting block as soon as the customer's controls had changed in any way. It took that change for a later one, but it was the earlier one, which had been in flight.

**The fix.** A block is owed until the customer has been blocked since it was asked for, or an append that has it is posted. If other controls are posted first, the block is added to those. See `deciding/blocks.rs`.

**The cost.** If a block and its end race each other, the block now wins.

**The test.** `a_block_is_owed_until_it_is_posted.rs`, which fails with the old rule.
