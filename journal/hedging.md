# Hedging

**The problem.** A frozen node keeps its connections and says nothing. A wallet waited 20 s for it. On `quick.toml`, where a payment
has 20 s to live, a test's payments came back `expired`; a wallet that had only just been opened took 20.3 s to pay.

| Option | |
| --- | --- |
| A shorter, fixed timeout | Not built. No one value suits both 50 ms and 3 s ledgers |
| Always send to two nodes | Not built. Each payment would cross every link twice |
| Hedge after the 95th percentile, within a budget of one in ten | The base of what was chosen. Alone it moves ten of 1,000 payments that wait for a frozen node |
| The same, with a large reserve | Not built. A network that stalls would then get all its waiting payments twice |
| **The same, and all move once another node has answered while theirs has not** | Chosen |

The last rule uses the first few hedges as probes. If they are answered, the trouble is with the node; if not, it is with the network,
and more copies would not help. It must hold at two checks running, 100 ms apart, because one ledger's answers reach different nodes at
slightly different times.

Reads are hedged too, with their own times and budget, since a wallet reads the network's time and its outputs before it can pay.

**Measured.** With real nodes and the wallet's node frozen, 200 payments at once took 1.07 s, on a busy machine. With made-up nodes
that are all slow, 1,000 payments made 1,010 requests.

**The price.** Any of a wallet's nodes may now give the answer that counts, and not only the first that works. A wallet believed
all of them before, but seldom asked the later ones. Receipts do not depend on this.

The lab's clients hedge only with `--hedging-clients`, which runs the wallet's own policy. The workloads' format fixes their retry rules, and figures must stay comparable.
