# Prices that are sent ahead, and remittances by the thousand

**The problem.** A [remittance took one ledger](remittances-in-one-ledger.md), but one desk held only 500 exchanges a second, and 5,000 were wanted. A remittance with no quote was offered at the last known price.
For a minute after each change of price, every one asked for a quote first, so a desk whose prices move always cost a round trip.

**The limit.** Between regions, an offer takes up to 0.11 s one way, and the authorization's ledger has a p99 of 0.75 to 0.9 s. An offer has about 1.3 KB when encrypted, so 5,000 a second are 52 Mbit/s. A message costs
about 0.4 ms of signatures and key exchange at each end, which 25 offers share.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does a price reach a sender? | Each gateway keeps a request open at each desk, which answers when a price changes (long polling) | The desk calls its partners. A partner's URL may be a balancer, so only one of its twins would hear |
| Does a price bind the desk? | For one second after the desk last saw it in force. The `PUT` that changes it is answered after that second, so no later remittance gets the old price | Until a stated expiry: "the present price" is then false for that long. Not at all: with a change each second and a round trip of 0.2 s, a fifth of the offers would be cancelled and made again |
| How is a name told that may only be told once paid? | The offer is answered at once. The sender asks for such names in messages of their own, each of which is held until one of them is paid | Holding the offer's answer, as before. With over 1,000 new payees in flight that is the usual case, and one unpaid offer held up 63 other answers for 6 s |
| Should a partner that pays well be told more names ahead? | No | It would spare half a round trip. But `unpaid_payees_per_day` would no longer bound the names that a partner gets for nothing |
| How does a new connection get past the limit on strangers? | A header has the sender's signed greeting, so the connection is known before its body is read | Pacing new connections, as before: two long messages a second, where 5,000 offers a second need 80 connections. HTTP/2: plain proxies do not speak it, and one lost packet would hold up every message |
| What if a message fails? | It is sent again until 4 s after that firm's last answer | Cancelling at once, which costs two more ledgers. Always trying for 4 s: a firm that is down would then hold every sender's money for that long |
| What can a partner that hangs tie up? | 12,288 of the account's 32,768 open transfers | No bound, as before. At 3,300 remittances a second, ten silent seconds took them all, and stopped those to other firms |

## Where the time went

A profile at 1,500 exchanges a second was flat. At the sender, signatures and encryption for partners took 7%, and the back end's HTTP 15%. So the guess that a task and a signature for each remittance were the cost was wrong,
and offers keep their JSON and their tasks. PostgreSQL's statistics of statements showed more. These are for 2,000 exchanges a second on busy cores, in µs for each remittance:

| Statement | Before | After | Change |
| --- | --- | --- | --- |
| Marking a partner's payees as paid, in the payee's save | 204 | 17 | Its cost grew with the unpaid rows times the credits. It now goes by the index of customers |
| Writing the details, at each end | 41 | 27 | Arrays in place of JSON |
| Adding the payee's name at the sender | 44 | 42 | One statement and one commit, where there were two |

Offers that are written together now share the row that notes their expiry. What that, the pass and the prices each gain was not measured apart.

## Speed

```sh
trellis-lab run --network networks/small.toml --workload workloads/desk.toml --out out/desk
```

In one run on 32 EPYC cores, which also ran the nodes, the databases and the load, one desk with default settings held 5,000 exchanges a second for 12 s. The p50 was 1.12 s and the p99 1.29 s, or 1.31 s at the worst firm,
until the payee's back end had its webhook. The price did not change in that run.

`workloads/scheme.toml` at 20,000 orders a second does not hold. The largest firm's writer and saver are both always busy, and offers to it then fail. A sender could
wait before it initiates while many of its offers are unanswered, which would spare those cancellations. That has not been built.

**Under faults.** `workloads/scheme-faults.toml` ran once at 300 orders a second, sent one by one, on six busy cores, with no violation. Remittances had a p99 of 1.8 s under faults of nodes, gateways and links, 4.7 s around the failover
and 8.3 s around the restore. When calm, the worst firm's 1.42 s missed the bound of 1.3 s. An earlier run at 1,000 a second had 2.9, 11.8 and 19.8 s. The rate and much else differ between the two. One change is that a copy of a request
now counts an open transfer's ten silent seconds from when that was decided, and no longer from its own start.

## What is not mended

- **An answer can lack `ivms101.beneficiary`** if the payee's firm falls silent between authorizing and answering. Only asking for the name first would prevent that, and that is the round trip which this design removes.
- **A flood of abandoned trades still slows the desk's own payments.** In one run of `tests/gateway/abuse.js` on busy cores, their p99 rose from 110 to 314 ms, and under tiny trades from 104 to 158 ms. Charging a partner for
  authorizations that lapse was not built, since an honest sender's lapse too while one of its payees' firms is down.
