# Forwarders by region, and outlines

## The problem

With [one copy to each firm](spreading-batches.md), the busiest firm's validators still uploaded 5 times all payments' bytes, and a cap of 50 Mbit/s on
every node gave a p99 of 55 s. The goals were 2.5 times and 1.5 s. The p99 without a cap had no room to grow, and neither had the number of messages.

To rank designs we gave the simulator a meter and a steady load (`crates/lab/examples/traffic.rs`). It showed a second cause that we had filed under
"1,000 validators": a leader sends 750 KB for each proposal, which is 120 ms at 50 Mbit/s.

## The options

| | |
| --- | --- |
| Straight to everyone | 136 copies. |
| One copy to each firm, while a lane is busy | 53 copies. What we had. |
| A third level, above the firms' forwarders | Another 10 ms and another tick on every slot's path. Not built. |
| **Whole copies, to two forwarders in each region** | 17 copies, over as many hops as before. `cc63b34`. |
| Erasure coding, within each region | Three Reed-Solomon shards, of which any two will do, to three forwarders. `b365a75`, as `--tune erasure_coding=true`. |
| Erasure coding over the whole network | The least upload, but two long hops, and a message for each shard. Not built. |

`meridian.toml` at 6,000 a second on the simulator's clock, for 5 s, one seed. Bytes are multiples of the payments' own, and are those of batches alone.
The four faulty firms are in the top tier.

| | messages with batches, a ledger | received | busiest upload | p99 ms | capped at 50 Mbit/s | four firms lose a fifth | four firms withhold |
| --- | --- | --- | --- | --- | --- | --- | --- |
| by firm | 125 | 1.07 | 4.18 | 851 | 6,541 | 997 | 1,341 |
| shards | 143 | 1.67 | 2.41 | 860 | 1,001 | 1,008 | 1,389 |
| whole copies | 40 | 1.06 | 1.37 | 857 | 1,217 | 981 | 1,374 |
| **whole copies, and outlines** | 64 | 1.06 | 1.60 | 841 | 927 | 1,158 | 1,398 |

Forwarders are drawn by lot, so over 5 s the last two rows' first and third figures differ by chance; other runs of the last gave 59 and 2.01. At `5957dfc`, sending
straight to everyone had a p99 of 842 ms against 841: the hop costs nothing, since a batch sets out before the proposal that lists it and takes a shorter way.

Shards do what they promise. With lossy firms, nodes fetched 409 batches against 8,113. But a fetch from next door takes only 60 ms, so that bought no
time, and it cost half as many bytes again at every node, and three times the messages. **Whole copies won**, and `034fec3` removed the shards.

**Real processes.** On separate machines in seven regions, at 6,000 a second, the busiest upload was **2.20** times the payments' bytes, and p99 was 0.81 s (`bc3bd77`, with
seals sent to fewer nodes). With 60 validators on twelve cores at 3,000 a second (`3e60660`), forwarders gave 2.31 and a p99 of 0.93 s, against 6.82 and 1.02 s straight
to everyone. The three schemes met only with 137 nodes on those twelve cores, at 1,500 a second, which overloads them. One run each:

| | µs a payment | messages with batches, in the run | p99 s |
| --- | --- | --- | --- |
| by firm | 54.9 | 8,653 | 3.5 |
| shards | 62.5 | 6,762 | 4.6 |
| whole copies | 59.3 | 4,723 | 6.9 |
| whole copies, and outlines | 55.5 | 3,723 | 6.3 |

So forwarders were no quicker on full processors, and may be slower. Later pairs, on a host that was busier still, gave 9.8 s with them against 15.3 s straight to everyone, and
once a run with them that did not finish in 110 s against 5.5 s. That is too noisy to rank.

## What was kept

- **Every lane uses forwarders, not only busy ones.** The lanes of a region cut their batches at the same moment, and draw the same forwarders for them, so they
  arrive in one message. That is where the saving in messages comes from. Their authors' signatures are checked together, when a proposal needs them.
- **Groups have at most √N nodes**, so authors and forwarders make about as many copies. A validator whose own lane is busy forwards nothing.
- **Regions are measured.** The first rule was to name the lowest-numbered node within 20 ms. On a full machine few pings to that one node were quick enough, regions fell
  apart, and the busiest upload was 6.1 again. A node now takes the commonest label among all that it has ever reached so quickly. It repeats that with each
  round of pings: at first it did not, and a lane that had missed the announcement sent to it directly for ever.
- **A leader cuts its own last batch early.** One that was cut with the proposal trailed it by a hop, and added 6 ms to the median.
- **An outline** names each batch of a proposal by four salted bytes, where the manifest has 42. The value still has the manifest's hash, so nothing rests on those bytes.

## A forwarder that fails or lies

It cannot forge, since a batch is signed. It cannot keep a batch out of a ledger, since the coming leaders get theirs from the author. It can keep batches from its
group. After 40 ms they ask their neighbours in the map, who are in another group. If that fails twice, they ask the author to send to them directly, and only after
that is the author blamed.

**Still weak.** Nobody learns to avoid a forwarder that drops batches but answers pings, so its group pays those 60 ms each time that it is drawn. Requests for direct
copies raise the author's upload: with four firms withholding or lossy, the busiest lane's was 2.5 in place of 1.4. And all of this is version 3 of the protocol. A network that has the
new program and is still on version 2 sends every batch straight to everyone.
