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

**That left the genesis to an operator's rescan,** which needs a node with every ledger. Now the books keep the outputs of the genesis
(`books/posting/genesis.rs`), from chunks whose hashes they check. Creating a customer claims its outputs, and the gateway credits them a
moment later (`past.rs`). Meanwhile that customer's payments and history wait, as for a bulk deposit. Lost books may have spent such an
output, so the nodes are asked. Where they differ, it counts as spent only if one shows a payment that the customer's key signed and the books
did not make.

**Its tests** are in `the_past_needs_no_rescan.rs`. `books_that_begin_at_the_genesis_credit_its_outputs_without_a_rescan` was expected to
fail. It now has a node to read the genesis from, and passes.

**What that cost.** A row for each output of the genesis, one more statement when customers are created, and up to 6 s at a start while a
node hangs. Migration 0081. A gateway does not wait longer than that for the chunks, so if no node has them at first, they are credited late.
No header proves that an output is unspent: if all of `nodes` lie, one can be left out, and if only liars answer, one that lost books spent can be credited.
Reconciliation shows either. What is found late is still entered at its own ledger, behind what readers have passed.

**An attack on that** found that a liar needed no silence from the others. If it called an output spent while the honest node was one ledger behind the
books, or slow, the output was left out for good. Now all nodes must say so, or one must show the signature. Otherwise the gateway asks again.
`a_liar_cannot_have_outputs_of_the_genesis_left_out_while_an_honest_node_lags` failed before and passes now. The cost: if lost books did spend it, a node is down
and no other has the indexes, that customer's history waits until the node is back or a rescan has run.

## What those mends had left

Four of their limits broke a promise or the finding. The tests are in `the_past_needs_no_rescan.rs`, and each failed before its mend.

| Limit | Mend | Test |
| --- | --- | --- |
| If all of `nodes` lied, as a gateway's only node can, an output was left out for good. A lying node may only delay a credit | Only other holders of the seed can have spent it. So the nodes' word counts only beside a sign of those: a payment that the customer's key signed, or an alarm that the books were restored. Otherwise the gateway keeps asking | `a_gateways_only_node_can_delay_…` |
| With such a sign, one liar could have a spent output credited if the honest nodes had no indexes | Such books decide only if no node contradicts the others, or the signed payment has that very input | `restored_books_decide_on_an_output_…` |
| 64 undecided outputs held up all others, for as long as a node was down | Each round goes through all of them | `outputs_of_the_genesis_that_are_in_dispute_…` |
| If no node gave the chunks in the first 6 s, a payment that needed their outputs was refused for good, and those then appeared behind a reader's cursor | Until the last chunk is read, a payment that lacks money waits, and so does each history | `until_the_genesis_has_been_read_…` |

The second rule also mends the reverse, which was found by reading: any one foreign payment let a liar have all of that customer's outputs left out. A unit test in `past.rs` has that rule, but no test has real nodes show such a payment.

**What that cost.** New books give no `insufficient_funds` and no history until they have read the genesis, which takes longer the more outputs it has. A customer whose output is in dispute gets neither until the nodes agree, or a rescan from
the genesis has run. The log names the first such customer. While 2,000 outputs are in dispute, that holds for every customer.

**An attack on that** found that any alarm counted as a sign of other books. But every upgrade from 0.1.0 raises one, and only then reads the genesis, so a gateway's only node could still have outputs left out for good. Under an alarm that
shows no loss, an output in dispute now waits for the operator. `nor_can_it_under_an_alarm_that_shows_no_loss` failed before, and passes. The cost: if such an output really is spent and no node has indexes, its customer waits for a rescan.

**What is left, and why it breaks no promise.** The gateway's promises assume that no other books have had its seed. No output of a customer can then be spent unknown to it, and each is credited. Where other books have, no header proves
that an output is unspent. So a spent one is still credited if only liars answer, or if the books have no sign of the others at all, and an unspent one is left out if the books have a sign and all nodes lie. Reconciliation shows either.
Books that have no sign are [bug 24](bug-24-a-restored-image-pays-again.md). A node that serves a history slowly can hold up a round for 30 s, which is a delay, and so within the promise.
