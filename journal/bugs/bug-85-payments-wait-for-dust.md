# Bug 85: a gateway's payments waited for dust, and its reviews for one unanswered screening

**How it showed.** With 1,000 payments of dust in its ledger, 17 MB were written before a customer's payment was confirmed. And one
question that the screening service left unanswered held up all other reviews for ten seconds.

**The cause.** Setting a bulk deposit aside wrote the whole payment, and the customer of each output, in the transaction that posts the
ledger. Reviews were done in rounds, each of which waited for its slowest.

**The fix.** A posting writes out at most 96 KiB of the payments that it sets aside. Of the rest it records the id and whom they paid, and keeps
the payments in up to 64 MiB of memory (`books/bulk.rs`). If they are not there, their ledger is downloaded again, and each is known by its id.
Each review is now finished when it ends.

**The tests.** `a_payment_does_not_wait_for_the_dust_in_its_ledger_to_be_written` and `tests/gateway/reviews_do_not_wait.test.js` failed
before and pass now. `floods_wait_by_their_ids.rs` and `tests/gateway/floods.test.js` cover a late import, a spend of an output that waits, rows
of 0.1.0, and a kill followed by a lying node.

`node gateway/abuse.js burst` ran once on each side, on a machine with a load of over 100. Before, the p99 of payments went from 165 to 551 ms, and the
run failed. After, it went from 170 to 290 ms, and the run passed.

**What it cost.** After a restart, one of `nodes` must still hold the ledgers of a flood that waits. Until one gives it, those deposits and the bulk
behind them stay in `pending_deposits`, and the log names the ledger. A gateway of 0.1.0 cannot credit the new rows, so twins are upgraded together.

## Dust under review

Whenever its customer paid, coin selection walked past all of it, under the lock for signing. Review measured 86 to 290 ms for 444,000 outputs.

**The fix.** The index of an account's outputs now has them in three runs: cleared, being screened, and stopped by a hold or a refusal. An order reads the
largest of the first. If those are too few it also reads the largest of the second, and it never reads the third. Whether an output can be spent still
follows from its `review` alone. The new column `is_stopped` only tells the last two runs apart.

**The tests.** `an_order_does_not_wait_for_its_customers_dust_under_review_to_be_read` and `an_order_that_lacks_money_does_not_read_the_dust_under_review_either`
count SQLite's steps. Both failed before and pass now.

**What it cost.** The first start builds that index anew. Holding or refusing a credit writes its outputs once more. An order that lacks free money makes one more query.
A customer who would have enough only with over 127 outputs that are still being screened now gets `insufficient_funds`, as with a held credit, and not `too_fragmented`.

**Attempts that failed.** None was run. A partial index of the cleared outputs would pass the first test only: an order that waits for its customer's change would
still read all the dust that is held.

## Dust that is cleared

To tell `too_fragmented` from `insufficient_funds`, the gateway still added up all of a customer's cleared outputs under the lock for signing. Whoever had sent itself dust could so hold up every other payment, by ordering too much.

**The fix.** No more than 1,024 are added up under the lock. If that does not settle it, nothing is decided. The request adds up the rest on a connection for reading, and is tried again with that sum, which serves once and only chooses between the two refusals.

**The tests.** `other_orders_do_not_wait_for_a_customers_cleared_dust_to_be_added_up` counted 241,289 steps beside 10,000 outputs and 40,039 beside 1,250 before, and passes now. The test after it, and `books.test.js` on both databases, want the true refusals.

**What it cost.** Such a refusal takes one more transaction.

**The other limits break no promise.** A flood whose ledger no node holds is delayed and not lost, and a gateway needs such a node for any ledger that it has missed. And `insufficient_funds` is true of a customer whose money
is still being screened, since that cannot be spent or merged yet.
