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
The schema is the same.

**What is left.** Dust that is under review is still walked past whenever its customer pays, which review measured at 86 to 290 ms for 444,000 outputs.
A partial index would end that, at the price of one more index on every output. It was not tried.

**Attempts that failed.** None.
