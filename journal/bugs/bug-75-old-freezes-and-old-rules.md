# Bug 75: new books knew no earlier freeze, and a twin kept old rules

**How it showed.** By reading. A twin that was not restarted went on paying under its old `[compliance]` section. And books that began after
a freeze let the customer pay from its other addresses.

**The cause.** Each gateway knew only its own file, and freezes came only from the ledgers that the follower posted.

**The fix.** The gateway that starts last records its rules in the books. One with other rules answers `paused`, and posts no ledger that
credits a customer. A rescan now also takes in the orders to freeze and thaw that it passes.

**Tests.** `a_twin_that_still_has_the_old_rules_neither_pays_nor_enters_a_credit` and `a_rescan_finds_a_freeze_from_before_the_books_began`.
Each was seen to fail with its fix taken out.

**What it cost.** One small query for each posting with a credit. During a change of rules only the restarted gateways serve.

**That left earlier freezes to an operator's rescan.** Reading a node's list had been set aside, because no seal seemed to prove it. But a
header's `state` commits to the hash of each asset's list, and `/v1/trust/motions` already gives the bytes behind it. So the gateway now takes
those from any node, follows the headers from there to its own last ledger, and checks the node's lists against them (`past.rs`). A thaw that it
has posted meanwhile wins. Until then it answers `try_later`.

**Its tests.** `new_books_know_of_a_freeze_from_before_they_began` was expected to fail, and passes unchanged, since those books now wait. The test
of the same name in `predecessors.test.js` has real nodes, and gets `frozen`. `a_list_of_the_frozen_undoes_no_thaw_that_the_books_have_posted_since`
covers the merging.

**What that cost.** A few requests before new books are first ready, and once for books of 0.1.0. Migration 0081.

**That fix let one issuer stop new books for good.** A node shows only its latest lists, and they were read a ledger or more after the header that they were
checked against. So while any issuer changed its list in every ledger, new books, and those of 0.1.0 after their upgrade, answered `try_later` to everything.
If the lists do not match, the gateway now takes a second header, and applies to them the orders of the ledgers between the two.
`an issuer that keeps changing its list does not keep new books from learning it` failed before and passes now. It costs the download of those few ledgers.
