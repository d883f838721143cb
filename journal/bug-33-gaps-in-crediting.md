# Bug 33: three gaps in crediting

**How it showed.** By reading. A payment that needed a bulk deposit which still waited was refused for good. That deposit then appeared
behind entries that a reader had passed. And outputs of the genesis were never credited.

**The cause.** Neither the choice of outputs nor the history looked at the queue of bulk deposits, and nothing read the genesis.

**The fix.** A payment that lacks money waits while its customer has a deposit in that queue. The first page of a history is cut at the
books' ledger, and waits for that customer's deposits up to it. A rescan from ledger 0 reads the chunks of the genesis, checks their hashes,
and credits them as deposits of ledger 1.

**Tests.** `a_payment_that_needs_a_deposit_which_waits_is_not_refused_for_good`, `no_deposit_appears_behind_an_entry_that_a_reader_has_seen`
and `a_rescan_from_the_start_credits_the_outputs_of_the_genesis_once`. Each was seen to fail with its fix taken out.

**What it cost.** Only the first 2,000 payments of the queue are read. While more wait, no customer gets `insufficient_funds`, and histories
wait or get `try_later`.

**What is left.** The outputs of the genesis are credited only when an operator rescans, which needs a node with every ledger.
Reconciliation shows the difference until then. What a rescan finds is entered behind what readers have passed.
