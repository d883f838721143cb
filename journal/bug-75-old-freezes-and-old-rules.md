# Bug 75: new books knew no earlier freeze, and a twin kept old rules

**How it showed.** By reading. A twin that was not restarted went on paying under its old `[compliance]` section. And books that began after
a freeze let the customer pay from its other addresses.

**The cause.** Each gateway knew only its own file, and freezes came only from the ledgers that the follower posted.

**The fix.** The gateway that starts last records its rules in the books. One with other rules answers `paused`, and posts no ledger that
credits a customer. A rescan now also takes in the orders to freeze and thaw that it passes.

**Tests.** `a_twin_that_still_has_the_old_rules_neither_pays_nor_enters_a_credit` and `a_rescan_finds_a_freeze_from_before_the_books_began`.
Each was seen to fail with its fix taken out.

**What it cost.** One small query for each posting with a credit. During a change of rules only the restarted gateways serve.

**What is left.** Without a rescan, new books still know no earlier freeze: `new_books_know_of_a_freeze_from_before_they_began` is expected
to fail. The ledger holds the frozen address itself all the same. Reading a node's list at the opening was set aside, because no seal proves
it, and one liar could then have a customer refused for good.
