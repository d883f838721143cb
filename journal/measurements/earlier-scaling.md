# Costs by the size of the network, before the certified ballots

These are the measurements that [How it scales](../../docs/scaling.md) first rested on. They are older than the
[certified ballots](../certified-ballots.md). A node then heard three or four statements and seals a ledger for each validator in the
network. The commands still work, but give other figures now.

## In the simulator, from 14 to 1,000

![Messages and bytes against the number of validators](../../docs/images/traffic.png)

| validators | ledgers a second | p50, p99 s | Messages received a ledger (batches, proposals) | Received, Mbit/s (batches, proposals) | Sent by the busiest, Mbit/s (batches, proposals) |
| --- | --- | --- | --- | --- | --- |
| 14 | 1.0 | 1.10, 1.58 | 114.0 (34.5, 1.00) | 1.7 (1.6, 0.01) | 3.2 (3.1, 0.00) |
| 40 | 1.0 | 1.08, 1.56 | 334.0 (87.5, 1.00) | 2.0 (1.7, 0.00) | 4.4 (4.0, 0.00) |
| 130 | 1.0 | 1.14, 1.60 | 926.0 (190.0, 1.00) | 3.0 (1.8, 0.01) | 8.1 (6.9, 0.00) |
| 250 | 1.0 | 1.17, 1.64 | 1,495.5 (203.0, 1.00) | 3.9 (1.9, 0.01) | 8.3 (6.3, 0.00) |
| 400 | 1.0 | 1.14, 1.62 | 2,539.5 (282.0, 1.00) | 5.7 (2.0, 0.01) | 11.4 (7.8, 0.00) |
| 1,000 | 1.0 | 1.14, 1.61 | 5,461.5 (350.0, 1.00) | 9.7 (2.1, 0.02) | 22.4 (7.0, 7.89) |

These are the shipped replica and store, with every signature and the regions' distances, but with processors and links that never fill. Bytes are counted before
compression, which about halves a statement. Each row is one run at `f304bcc`, at 1,000 payments a second with **a ledger each second**, measured over two ledgers. That is short: it includes a whole round of
pings, which come every 5 s, and its busiest node is partly the one that was unlucky in the draw for forwarders. Every payment was confirmed. 14 is `small.toml`, 130 is
`meridian.toml`, and the others come from `scripts/make_network.py`, with Meridian's regions and top tier.

```sh
cargo build --release -p trellis-lab --example traffic
scripts/simulate_scaling.sh out/traffic 14 40 130 250 400 1000
python3 scripts/plot_traffic.py docs/images/traffic.png out/traffic/*.json   # needs matplotlib
```

**With overlapping slots** these runs got as far as 400. The journal has [one short run of 1,000](../congestion-collapse.md#a-thousand-validators-in-the-simulator), which took 28 GB. These are at 1,500 payments a second, over 16 ledgers (`5957dfc`, when
every seal still went to every node):

| validators | ledgers a second | p50, p99 s | Messages received a ledger (batches, proposals) | Received, Mbit/s (batches, proposals) | Sent by the busiest, Mbit/s (batches, proposals) |
| --- | --- | --- | --- | --- | --- |
| 130 | 6.4 | 0.68, 0.87 | 525 (33, 1) | 9.5 (2.9, 0.03) | 14.0 (6.5, 0.00) |
| 400 | 6.4 | 0.67, 0.89 | 1,369 (33, 1) | 21.2 (3.0, 0.04) | 31.1 (8.4, 0.84) |

## What gave out

| | grows as | |
| --- | --- | --- |
| **Statements and seals** | N | **The first, when last measured.** Going by the slope above, 1,000 validators with overlapping slots would bring each node about 3,000 messages a ledger, or 20,000 a second. It applies where outer firms trust one another, as here. Ledgers further apart divide it. |
| A leader's proposal | N × lanes in use | An [outline](../forwarders.md) has 4 bytes a batch, where there were 42. With a batch from every lane that is 0.1 MB for all copies at 130, and 4 MB at 1,000: 0.3 s at 100 Mbit/s. Outlines do not go by forwarders |
| The busiest lane | √N | One copy to each group: 17 at 130 and about 38 at 1,000, where one to each firm was 53 and 340 |
| Messages with batches | little | The lanes of a region share forwarders, and what reaches one in a tick goes on together. With one slot at a time there is no tick, and less is saved |
| Pings and reports of place | N | Four messages a peer each 5 s |
| An overdue slot | N | Every node asks every other to repeat itself every 2 s, or less often where slots have been slow |
| Connections | N | Three a peer. Raise the limit on open files |
| Checking an edit, at a margin of 2 | | 0.005 s at 130, and 0.18 s at 1,000, for this shape |

Two limits are fixed in the code: 1,024 nodes, watchers included, and 8,192 batches a ledger. Every validator also checks every
signature and stores every ledger, so more validators never raise the rate that the network can take.

## Real processes, from 14 to 250

These are older than overlapping slots, forwarders by region and outlines.

![CPU, bytes, messages and memory against the number of validators](../../docs/images/scaling.png)

| payments a second | validators | CPU, % of a core | Received, Mbit/s | Messages received a ledger | Sent, Mbit/s | Sent by the busiest, Mbit/s | Anonymous memory, MB | p99, s | passed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600 | 14 | 3.2 | 1.0 | 148 | 0.9 | 1.7 | 83 | 3.59 | yes |
| 600 | 40 | 3.4 | 1.2 | 373 | 1.0 | 5.1 | 104 | 3.62 | yes |
| 600 | 130 | 5.2 | 1.8 | 1,079 | 1.3 | 12.5 | 146 | 3.69 | yes |
| 600 | 250 | 6.0 | 2.9 | 1,936 | 2.4 | 19.9 | 205 | 3.74 | yes |
| 6,000 | 14 | 11.5 | 9.6 | 166 | 9.7 | 18.7 | 134 | 3.63 | yes |
| 6,000 | 40 | 9.8 | 10.1 | 431 | 10.7 | 26 | 144 | 3.65 | yes |
| 6,000 | 130 | 10.9 | 12.0 | 1,298 | 10.0 | 50 | 190 | 3.96 | yes |

Figures are the median validator's, with a ledger every 3 s. Bytes leave out TLS and TCP. 14 is `small.toml` and 130 is
`meridian.toml`; 40 and 250 come from `scripts/make_network.py`, with Meridian's regions and top tier.

```sh
scripts/measure_scaling.sh out/scaling 0.1 14 40 130 250
scripts/measure_scaling.sh out/scaling 1 14 40 130
python3 scripts/plot_scaling.py docs/images/scaling.png out/scaling/*.json   # needs matplotlib
```

Each point is one run of 30 s with 1.5 million wallets, at commit `68f7fc3`, on one 32-core machine with no other work. Every ledger took one
ballot. At 600 a second no lane was busy enough to be [spread](../spreading-batches.md), so the busiest sent to every node. At 6,000
a second the validators of the smallest network pay a little more, since each has more clients.

One run is not plotted: 250 validators at 6,000 a second need more cores than the machine has. Its p99 was 17.9 s, a validator received
4,883 messages a ledger, and its record broke no promise.
