# A gateway against strangers, and against one bad node

## Strangers

**The problem.** The gateway had an HTTP server of its own, with a cap on connections and nothing else. Twelve connections of HTTP/2, each with 4,096
unfinished bodies, took it from 26 MB to 3.3 GB in 7 s. One byte on each of 16,384 connections shut its partners out. The node had met both attacks before.
So its server became the crate `net`, and the gateway's was deleted.

**What did not carry over.** A node knows a client by its headers. A partner signs the *body*, so each request is a stranger's until it has been read.

| Option for the partners' port | Why not |
| --- | --- |
| HTTP/2, with the node's 64 requests for a stranger | An honest partner's new connection may begin more than that before its first body arrives |
| One budget for all strangers' requests | Strangers use it up, and no partner can connect |
| A second credential, in a header | It works, but is one more mechanism |
| **HTTP/1.1 only, and the first 4 KB of a connection read at once** | Chosen. It costs a connection for each request under way |

The back end's port must hold 16,384 connections, for requests that wait. That many strangers would be too much memory, so a connection that is still a
stranger's is closed once 2,048 newer ones are open.

## A slow node

**The problem.** The follower left a node only after 4 s of silence. One that gave a true ledger every 3.5 s kept it for ever.

A shorter timeout only changes the attacker's number. Moving to whichever node says that it is ahead lets a liar take the follower by saying so, and can
abandon a long download again and again. Reading all nodes always is safe, but downloads each ledger several times. So the nodes race only when the books
are 200 ms behind what another node shows, and the only way to win is to prove a ledger first. The price is five small requests a second to each node that stands by.

New books also began at whatever ledger the first node named. Now they ask all nodes, and begin at the newest ledger that seals prove.

## Measured

Ten customers sent remittances in turn from one gateway to another, on SQLite and `quick.toml`, for 12 s a row: about 420 each. The machine was
busy with other work, so only the comparison counts. The rows ran in this order, against the same two processes.

| | p50, ms | p99, ms | The victim's peak memory, MB |
| --- | --- | --- | --- |
| Calm, twice | 238, 249 | 417, 427 | 39 and 49 |
| Unfinished bodies by HTTP/2, at the partners' port | 231 | 415 | 39 to 40 |
| The same at the back end's port | 237 | 410 | 50 to 50 |
| 4,096 unfinished bodies by HTTP/1.1, at the partners' port | 330 | 410 | 40 to 131 |
| 16,384 idle connections, at the partners' port | 234 | 411 | 131 to 141 |
| The same at the back end's port | 236 | 437 | 52 to 112 |
| The first of four nodes gives a ledger every 3.5 s | 271 | 419 | 48, after a restart |

## Lies and restores in the fault test

The campaign drew only kills. It now also draws four lies by nodes and five thefts by a partner, from a random stream of their own, so the kills and the
remittances of a seed are as before. Restores have a second campaign, because restored books may forget *why* money moved, and the first is not to be excused from that.

The first campaign with restores never ended. Its receiver refused a known webhook id with another body, and restored books call a forgotten remittance a deposit.
`docs/gateway.md` says so, and the receiver now allows exactly that change. A later run stopped at a real fault: `payment.expired` bore the time of the last ledger
that was posted together with it, which differs when ledgers are posted again. It now bears the expiry.

## What a lying node can make it hold

The follower bounded how many unproven ledgers and payments it kept, but not their size. By its constants, a node that made up ledgers could fill 8
downloads and 32 places in a queue with 64 MiB each, and then 500,000 payments of 10 KB. Downloading a body only after its seals would end that, but adds a
round trip to every payment. Now each download reserves its greatest size from a budget of 192 MiB for that node, and keeps what it needs until its ledger is
posted. Eight downloads at once may read 8 MiB each. When a ledger is larger, they go one at a time until a small one comes. The bound on the number of
payments is gone. The test counts the ledgers that a made-up node gets in; the process's own memory under such a node has not been measured.
