# Bugs 180 to 184: gaps of the gateway on accounts

None was released. Each has a test on real processes that failed without its mend.

## 180: funds of the genesis were refused

No ledger shows a customer's outputs in the genesis, so posting credits them only with their sweep. A key that came between the customer's record and that sweep got
`insufficient_funds` for good. The writer is now told which addresses have been looked for in the genesis, and which outputs may still come. That turns a refusal into a wait, and never allows a payment.

Waiting until *all* nodes call an output spent was rejected: with one node down, its customer could never be refused after a start. It is enough that no node which answers shows it.
So a node that lies while all others are down can bring the old refusal back, and one that lies the other way keeps that customer's refusals at `try_later`.

## 181: a lost phone number could change hands

Taking a number from a customer needs the scope `pay`. After a restore had lost the number, it looked free, and `customers` was enough. That token could also replace the lost details,
which ended the doubt. The lost row had the salt of its hash, so nothing can tell the true number from another. Both therefore need `pay`.

## 182: a gateway did not say that its ledgers were given up

It answered nothing from them, but said only `try_later` until the new chain was the longer one. A restart's file names a trust map and no ledger, so the file alone cannot tell.
But a restart changes the map, so the gateway now follows the proven changes, and looks for a ledger at which its books have another map.
It does that only while it waits for its first ledger. Otherwise a node of a chain that was given up could stop books that are right.

Still open: if the lost ledgers changed the map, a new chain that has not reached that ledger looks like a node that lags. And a gateway that is left running without the file
cannot prove the new chain, so it goes on answering reads, as in any stall.

## 183: a webhook lacked details that had just come back

A webhook waits while a partner is asked for its remittance's details. But its body was written before that check. If the details came between the two, it went at once with
`details_lost`. The test of a restored firm failed in four of five runs on a busy machine. The body is now written after the check, and so twice while any details are being asked for.

## 184, mended in part: deposits to many customers hold up other payments

Deferring deposits went with the old books, since every copy must now post a ledger alike. In one run at a machine load of 120, 508,000 outputs to one customer took others' p99 from 117 to 295 ms.
Spread over 10,000 customers they took it from 130 ms to 13.7 s, and memory grew by 218 MB. An answer waited until all rows of its ledger, and of those before it, were in the database.

Ledgers are now [posted in memory](../posting-in-memory.md), and saved behind. A test holds up the save of a payroll with a trigger: payments are confirmed meanwhile, where they got `try_later`.
The same flood now takes the p99 from 107 ms to 0.99 s, on eight cores that ran nothing else but the nodes and PostgreSQL.

What is left: ledgers are posted in order, so payments wait while a deposit's customers are read and credited in memory. A payroll to 10,000 adds 0.3 s. That is more than
twice the quiet p99 of a network without distance, so `node gateway/abuse.js payroll spray` still exits with 1. And the flood now takes 600 MB until it is saved.
