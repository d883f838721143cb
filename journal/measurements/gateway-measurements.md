# What one gateway carries, and 100,000 remittances under random kills

## A million customers

`node gateway/load.js`: PostgreSQL 15 with `fsync` on, four validators on loopback with `ledger_ms = 0`, payments between random
customers, and two webhooks for each. Beside them, 100 payments a second go straight to the same node. Each row is 30 s.

These are from one eight-core machine that ran all of that and nothing else (`e9bf780`), in this order.

| Payments a second | Through the gateway, p50 / p99 ms | Straight | Added to p99 | Mean signing and posting transaction, ms | Gateway and database, cores |
| --- | --- | --- | --- | --- | --- |
| 1,400 | 100 / 152 | 44 / 72 | 80 | 4 and 15 | 0.7 and 0.9 |
| 1,400 | 108 / 184 | 46 / 82 | **102** | 5 and 16 | 0.8 and 0.9 |
| 1,400 | 108 / 167 | 46 / 83 | 84 | 5 and 16 | 0.7 and 0.9 |
| 1,400 | 101 / 148 | 45 / 73 | 75 | 4 and 15 | 0.7 and 0.9 |
| 1,400 | 103 / 157 | 45 / 75 | 82 | 4 and 15 | 0.7 and 0.9 |
| 2,800 | 165 / 263 | 49 / 95 | 168 | 13 and 37 | 1.0 and 1.0 |
| 4,200 | 826 / 1,241 | 51 / 105 | 1,136 | 88 and 282 | 1.2 and 1.2 |
| 5,600 | 6,054 / a third failed | 55 / 110 | | 88 and 214 | 1.3 and 1.2 |

**So the aim of adding at most 100 ms to p99 was met in four rows of five, and missed by 2 ms in the other.** Other work on the machine spoils it.
With twelve cores to itself but a shared disk it added 274, 66 and 102 ms (`bcc2c49`), and the straight payments' own p99 rose and fell with that.
With shared cores too, at load averages of 43 to 117, one row of ten was within the aim, and the worst added 495 ms. At a load average of 215 it could not keep up at all.

The two transactions are a third of the 60 ms that the median gains. The follower also waits for seals, asks for them every 10 ms, and does not ask while it
is posting. Overlapping those is the next thing to try.

**Where it breaks.** One transaction posts at a time, and its length grows with the rate. Webhooks fall behind first: 71,000 were waiting after 4,200 a second.
At 5,600 the machine's processors were full as well. Importing the million took 41 s, and crediting each a deposit, with its webhook, 87 s.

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
| Seed 3, `ledger_ms = 0` (`bcc2c49`) | 72, 36, 33; 37 | 96,769 | 207 | 3,024 | Every check held |

One attempt before these ended when the machine's disk filled up.

The failure was no fault of the kills. A sender asked the desk for a lease before it looked at its own customer's balance. A large
remittance needed the desk's one large output, held it for 5 s, and was then refused for lack of funds; so that output was never spent,
and never split. Such requests came faster than one in 5 s, and the queue never drained. A customer with no money could have done it on
purpose. The sender now checks the balance before any partner hears of the remittance.

## After the constraints and the mends

At `51c7bf5`, on a quiet machine of 32 cores, with PostgreSQL and a million customers. Three runs of 20 s at 1,400 a second failed no payment, and added **119, 101 and 147 ms** to p99, against an aim of 100.
Posting a run of ledgers took 26 to 29 ms, and signing 11.

`abuse.js` ran each of its eleven attacks once, on eight cores. Under ten of them, others' p99 rose by at most 28%, and memory by at most 168 MB. Under `burst`, which sent 508,000 outputs of dust, p99 went from
**117 to 885 ms**, where the aim is to stay within twice.

## What holds and freezes cost a payment that needs none

`76fbf0a`, from before them, and `0e2f9ee` were timed turn about, five times each, on one machine of 32 cores. The nodes changed in other ways between the two as well.

| median, and range | before | after |
| --- | --- | --- |
| `peak.toml` on `meridian.toml`, 30 s: p99 | 1.11 s (1.08 to 3.48) | 1.15 s (1.12 to 1.19) |
| A validator's µs a payment | 30.3 | 30.1 |
| A gateway on PostgreSQL at 700 a second: p99 | 145 ms | 144 ms |
| Cores of the gateway, and of PostgreSQL | 0.65 and 0.82 | 0.64 and 0.88 |

In every pair, the side from which the host had withheld more processor time was the slower. So the 4% in the first row may be noise, but these runs cannot rule it out. What the rules cost a firm that has them was not measured.
