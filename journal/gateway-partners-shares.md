# A partner gets a share of the gateway, and no say in the desk's outputs

**The problem.** The gateway checked who a partner was, and then trusted it to behave. A review that played a hostile member firm
cut a desk's money into 64,000 outputs with 254 trades of one cent, held all of a desk's outputs by replaying one message, filled the
queue that local payments use, and read 10,000 names and addresses in 12 s. A customer of an *honest* firm blocked a desk with one cent.

## The desk's outputs

The desk used to sign any payment whose net effect on its balances was the quote. That needed no table, but left the choice of its
inputs and change to the partner. These options were weighed, and only the last was built.

| Option | Against it |
| --- | --- |
| Allow at most eight pieces of change | Each cent still buys seven more outputs, and a trade can still list all of the desk's |
| Put an authentication code on the leg, and store nothing | It stops crumbs. But the desk cannot tell a replay from a new lease, or count what a partner holds |
| Shut a partner out after it abandons a lease | Honest gateways are killed too, and their other customers would pay for it |
| **Record the leg under its quote, and sign only that** | One more row for each trade, until it is settled |

With the leases in a table, the desk can share its money. A fixed number of leases for each partner would be wrong for either a small
desk or a busy one. Network switches have the same problem with a shared buffer, and the rule here is theirs (Choudhury and Hahne's dynamic
threshold): a partner may tie up no more than it leaves free. The trade's own amount counts too, since otherwise one large quote takes
everything. So no single trade can exceed half of the desk.

What remains: an output is tied up whole, so a desk with one output, or one far larger than the rest, can be held by one lease. The desk
therefore cuts its change into eight until 127 free outputs could each pay the trade. It used to cut whenever a trade had waited, but a
partner can make its own trades wait.

## One cent

The sender's gateway looked at a customer's balance before it asked for a lease, but held nothing, so a hundred requests passed the same
look. A list in memory would not have covered a second gateway, or a plain payment racing for the same cent. The outputs are now set aside
in the signing transaction, as a lease is. That replaced the two reads that came before it, and costs a remittance one more group commit.

## Names

Announcing a remittance discloses an address, and an honest firm announces hundreds a second, so no rate tells it from a harvester. Whether a
payment follows does. Each new payee is recorded, misses included, and a partner may leave 1,000 a day unpaid. A harvester that pays each
victim a cent gets round that, but shows in every victim's history. The price is that one user of an honest firm can use up that firm's
share of *new* payees, unless its back end rations look-ups.

Asking a URL to prove itself before sending details would not have kept them private, since its holder can pass the question on to the real
gateway. So those requests are encrypted to a key that the certified gateway has signed. A Noise `NK` handshake is exactly one request and one reply.

## Whose remittance it is

The desk sees the reference, so it could pay the payee out of its own money and let the sender's payment expire. The payee's firm then
reported a remittance from someone who was told that nothing had moved. An announcement now names the payer's address. The rule uses only
what is in the ledger, so it also holds in books that have forgotten their own trades.

## Measurements

`node gateway/abuse.js`, on PostgreSQL, for 15 s each. The machine had 32 cores and a load of 70 to 170 from other work, so the times show only
that nothing is badly wrong: the quiet p99 itself ranged from 120 to 2,111 ms. Repeat them on a quiet machine.

| Attack | What it achieved | p99 of local payments, quiet → attacked (ms) | Of remittances | Memory |
| --- | --- | --- | --- | --- |
| Crumbs | None of 600 trades got its 253 pieces | 223 → 297 | 264 → 389 | +19 MB |
| Leases, replayed and fresh | The replay held one output at a time | 133 → 165 | 178 → 217 | +17 MB |
| One cent, 100 remittances at once | 28 cents were sent | 139 → 135 | 194 → 198 | +20 MB |
| 5,000 copies of a trade that must wait | | **120 → 265** | 167 → 226 | +88 MB |
| The same, three more times | | 162 → 181, 127 → 165, 135 → 171 | 217 → 221, 168 → 193, 160 → 235 | +72 to 104 MB |
| Harvesting | 1,007 of 10,000 names, all recorded | 2,111 → 1,066 | 2,395 → 1,213 | +2 MB |
| Dust, 20,000 outputs a second | | 358 → 616 | 418 → 476 | +16 MB |

The first flood of copies more than doubled the p99. Nothing was changed before the other three, so that is either the machine or a real
tail. A signature must be checked before a request can be charged to a partner, and those checks share the processor with local payments.

## Dust in a burst

508,000 outputs for one customer delayed another by 7.3 s on PostgreSQL, and 1.4 s on SQLite, and made remittances through that firm's desk fail.
The cause was the rows: under the same burst, a firm that got none of the dust went from 114 to only 176 ms.

| Option | Against it |
| --- | --- |
| Leave it to the junk rules | They are off by default. And a payment with 254 inputs and 254 outputs adds nothing, so dust that was made slowly can be moved at once |
| Answer `confirmed` before posting | The payer's change and balance would still be late |
| Pack a payment's outputs into one row | Coin selection and every sum must look inside such rows, and dust that is spread over many customers gets round it |
| **Set the whole payment aside, and credit it afterwards** | Chosen. Such a deposit reaches the history out of order, and a rescan or a reconciliation must first credit what waits |

With `abuse.js burst` on four cores of a machine at loads of 75 to 200, other customers' p99 on PostgreSQL went from about 120 ms to 5,501 and 6,400 before.
After, it was 252 to 381 ms in eight runs, and **5,246 in a ninth**, whose logs were not kept and which is unexplained. One run on SQLite gave 246 ms.
Most of those are still a little more than double, and need a quiet machine to say how much is the gateway's. Payments of one output each are not set aside,
since that would cost a row as well.
