# The gateway's books: two locks, and large batches

**The problem.** We tried to build a back end for 10,000 customers as a new firm would. It needed key derivation, a journal in a
database, and a deposit scanner. Watching the addresses one by one with `incoming()` failed for 5,903 of them, and nothing could
reconcile a day. Every firm would have written the same again, each with its own way of paying twice.

The options below were weighed by argument, unless they have numbers. Only the chosen ones were built.

## Who may change the books

| Option | Against it |
| --- | --- |
| A transaction for each payment, with row locks on outputs | About eight round trips and a sync each, 1,400 times a second. Deadlocks with the follower. SQLite would behave differently from PostgreSQL, so a test on one would say little of the other |
| An elected leader that keeps the books in memory | Needs leases and fencing, and a takeover must load a million customers |
| One row lock, taken by every transaction on money; many payments in each | Built first. At 1,400 a second the lock was never free: transactions waited 13 s for it in 25 s |
| **One lock for signing, and one for posting** | It needs an argument that the two touch different rows, which `books/mod.rs` gives |

A signer reads the cursor before the outputs, so it knows every output up to that ledger. That is what lets it check that an input
named by a partner "exists already, and is not mine". Two gateways need no protocol: both follow, and the second finds the cursor moved.
A gateway that freezes with a lock is cut off by `idle_in_transaction_session_timeout`; the fault test freezes them. On SQLite
nothing cuts it off, and its twin waits.

Batches go to the database as one JSON parameter. `VALUES` lists would need a prepared statement for each length, and arrays
exist only in PostgreSQL. We first joined each table to the batch. Once autovacuum had seen the queue of webhooks empty, the planner
turned that join round: deleting 300 events took 18 ms on average and up to 564, and leasing them up to 717. With
`= ANY (ARRAY (…))` the worst were 11 and 15.

## What settles a payment

A node's `confirmed`, `rejected` and `expired` are one node's word, so the gateway ignores all three. A payment is confirmed when a
sealed ledger has it, and expired when a sealed ledger closes after its expiry without it. The price is one message delay, for the
seals. The gain is a single path by which anything changes, and so a single transaction to get right.

## Refusals are recorded

The first design recorded only payments. Then: a request is delayed in a frozen gateway; the client gives up and asks the other, and
is told `insufficient_funds`; a deposit arrives; the first gateway wakes and pays. The key has paid once, but the client was told no,
and will pay again under another. So every refusal that depends on the state goes through the same transaction, and takes the key.

## Keys from ids, not from a counter

A counter is the usual way with SLIP-10. But a database restored from a backup would hand out the same numbers again, and give a new
customer an old one's address and money. A path from the hash of the id costs three more HMACs, and needs no state.

## One output, many payments

A treasury or a desk starts with one output, and an output serves one payment at a time. A setting for each customer, or a background
splitter, would each be one more thing to get wrong. Instead, a payment that had to wait cuts its change into up to eight. So the
count grows eightfold with each ledger for as long as anyone waits, and not at all for a customer who never does.
