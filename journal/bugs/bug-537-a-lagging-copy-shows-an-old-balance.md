# Bug 537: a lagging copy shows an old balance

**Who found it.** An independent test of suspected faults of gateways. It is what is left of [bug 190](bug-190-a-lagging-copy-denies-a-remittance.md).

**How it shows.** A copy of a gateway on a database of its own hears no node for 3 s. It shows 1,000 that the other copy has spent, and says `not_found` of a new customer.

**The cause.** Twins learn of each other's answers through their database. Copies on two databases have only the ledger, and a read does not wait for that.

**The fix.** Each read first asks a node for its newest ledger, and waits until the books have that. See `follower/vouching.rs`. Ledgers are compared by their close times, so the same check stops reads from ledgers that a restart has given up, at once and not after 30 s.

| Way | Verdict |
| --- | --- |
| Each read waits for a [witness](../the-present-and-grounds.md) | Built and undone, as told below. It trusts no node. But a read takes a ledger, none is answered in a stall, and a copy's witnesses would beat the other copy's payments in the conflict check |
| Refuse reads after 2 s without a node | A copy would still be wrong for 2 s, and one with a sound link was seen to be wrong just after a payment |
| Do either only once another copy has been seen | The copy in this case has seen no other since it started |
| A back end names the last ledger that it knows of | It is exact, but helps only back ends that change |
| **Ask a node for each read** | Chosen |

Two things were wrong with the first form. A stall can begin before the newest ledger is sealed, so the books would never get it, and nothing could be read until the stall ended. A node now also counts if all that the books lack is unsealed.
And a new round of questions began every 5 ms however many were open, so books that lagged for 3 s would have had 600 rounds asking each node. Each open round now puts the next off by 20 ms.

**What is left.** A read lags by as much as the node that answers. Nodes that hide ledgers, or are cut off together with their gateway, look like a stall. Only a witness tells those apart, at the price of all reads in every stall.
A copy that is cut off with its nodes hears the same whether the network has stalled or has confirmed a payment. Reads are promised in a stall, so it must answer in both cases, and is stale in the second (the CAP theorem). A fix would have to give that promise up.

**The attempt.** We had each read wait for a witness too. The fooled copy then said `try_later`, as it should, and "reads go on in a stall" failed. The median read on an idle network went from 7 or 8 ms to 69 or 70 (two runs of 40 reads each way, on a busy machine).
Every firm would lose its balances in every stall, to protect those that run copies on two databases. So we undid it. No payment is decided from such a read.

**What it costs.** A round trip to a node for each read, shared among those of 5 ms, and the wait for the seals of a ledger that has just closed. A gateway none of whose nodes answers gives no read through its API, where it gave the last that it had. Its pages still open, after 3 s, with a notice.

**The tests** are in `tests/gateway/reads_in_the_present.test.js`, of which the last is expected to fail, and in `tests/operating/a-gateway-gives-no-answer-from-lost-ledgers.test.js`.
