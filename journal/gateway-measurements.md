# What one gateway carries, and 100,000 remittances under random kills

Everything ran on one 32-core machine that was **shared with builds and other tests**, at load averages of 43 to 117. Each of the
gateway's transactions is a dozen or more round trips, and each of those waited for a processor. So the waits below are upper bounds,
and have not been repeated on a quiet machine.

## A million customers

`node gateway/load.js`: PostgreSQL 15 with `fsync` on, four validators on loopback with `ledger_ms = 0`, payments between random
customers, and two webhooks for each. Beside them, 100 payments a second go straight to the same node. Each row is 30 s.

| Payments a second | Load average | Through the gateway, p50 / p99 | Straight, p50 / p99 | Added to p99 | Gateway and database, cores |
| --- | --- | --- | --- | --- | --- |
| 1,400 | 43 | 95 / 263 ms | 48 / 158 | 105 | 0.9 and 1.0 |
| 1,400 | 60 | 111 / 275 | 50 / 97 | 178 | 0.7 and 0.9 |
| 1,400 | 51 | 96 / 172 | 48 / 89 | 83 | 0.8 and 0.9 |
| 2,800 | 69 | 237 / 376 | 52 / 98 | 278 | 1.0 and 1.0 |
| 4,200 | 80 | 702 / 1,123 | 50 / 98 | 1,025 | 1.2 and 1.2 |
| 5,600 | 58 | 1,000 / 1,515 | 44 / 90 | 1,425 | 2.0 and 1.6 |

No payment failed. Seven earlier rows at 1,400, at load averages of 64 to 117, added 175 to 495 ms. **So it carries 1,400 a second, but
the aim of adding at most 100 ms to p99 was met in one row of ten.** The median gained 47 to 61 ms in the three above.

**Where it breaks.** One transaction posts at a time, and its length grows with the rate: 20 ms at 1,400, 63 at 2,800, and 200 to 250
beyond. Webhooks fall behind first, from about 2,800. At a load average of 100, 4,200 a second overflowed the queue of orders, and 5%
were told `try_later`. Importing the million took 42 s, and crediting each a deposit, with its webhook, 97 s.

**What this leaves out.** The gateway waits for seals, and a node's own `confirmed` does not. On loopback that is a few milliseconds.
Between regions it is one more message delay, which by itself may be over 100 ms. And the ledgers held only this firm's payments;
each of another firm's costs about four index lookups in the same transaction.

## Random kills

`node gateway/campaign.js`: three firms, each with two gateways on its own PostgreSQL server, and 300 remittances a second. A fault
begins every 1.5 s on average, and they overlap. A tenth of the requests go to both gateways at once. 3% are meant to be refused.

| Run | Kills of gateways, nodes, databases; freezes | Confirmed | Expired | Refused | Result |
| --- | --- | --- | --- | --- | --- |
| Seed 1, a ledger every 200 ms | 68, 35, 35; 34 | 96,355 | 625 | 3,020 | Every check held |
| Seed 2, `ledger_ms = 0` | | | | | **Failed:** a request had no final answer after five minutes |
| The same, after the mend | 74, 37, 37; 38 | 97,013 | 7 | 2,980 | Every check held |

One attempt before these ended when the machine's disk filled up.

The failure was no fault of the kills. A sender asked the desk for a lease before it looked at its own customer's balance. A large
remittance needed the desk's one large output, held it for 5 s, and was then refused for lack of funds; so that output was never spent,
and never split. Such requests came faster than one in 5 s, and the queue never drained. A customer with no money could have done it on
purpose. The sender now checks the balance before any partner hears of the remittance.
