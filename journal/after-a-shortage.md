# After a shortage of bandwidth

The sequel to [`late-batches.md`](late-batches.md). The aim is that `meridian.toml` at its peak keeps closing ledgers while it loses nine tenths of its bandwidth for 30 s, and has its old p99 again within 15 s.
**That aim is still missed.** At a third of the size, the network used to stay congested after the links came back, and now recovers in half a minute to a minute. At full size it has not been seen to recover.

## The problem

A run at full size takes ten minutes and 26 GB. One with a third of the nodes, payments and bandwidth shows the same collapse in two minutes and 5 GB, so most figures here are from that.

    sed -E 's/^validators = .*/validators = 1/; /^watchers/d' networks/meridian.toml > out/third.toml
    congestion out/third.toml --packet-bytes 60000 --rate 2000 --mbit-s 17 --throttle 1.7 --until-s 105 --seed 1

The fault leaves some 55,000 payments waiting. Sending them fills the links again, and two loops then kept them full.

- **Requests for batches that were on their way.** While a backlog drains, queues come and go at single authors and forwarders. Those are too few for the blocking set that lengthens a node's waits, so nodes asked
  at once, and filled the links of the few who held the batch.
- **Requests to be sent to directly.** A lane whose uplink is full is late everywhere, so every node asked it to bypass the forwarders. That multiplied its upload, so it stayed late and was left out. It came back
  to the same requests. With the backlog gone, this alone held the p99 at 2 to 7 s for as long as we looked.

## What was built

- **A wary wait.** For two seconds after a queue, a node waits at least 400 ms longer before it asks for a batch (`transit.rs`). That is two new constants. Four times the first and five times the second were a little better on two seeds,
  but they would also slow the repair of real losses.
- **A lane forgets the requests to send directly once most nodes have made one** (`spreading.rs`). Forgetting them once a blocking set has did about as well, but lying forwarders could bring that about more easily.
- **The step doubles by the round's number**, and no longer by a count of the node's own timeouts (`scp/src/timer.rs`). A node mostly joins those who gave up just before it, so that count hardly rose.

Each cell has seeds 1, 2 and 3. A dash means that the p99 was not back when the run ended, 60 s after the fault.

| | longest time without a ledger, s | thousands waiting 15 s after | old p99 back after, s |
| --- | --- | --- | --- |
| Before | 15, 15, 15 | 51, 51, 46 | -, -, - |
| **The three rules** | 10, 6, 11 | 28, 24, 20 | 36, 54, 27 |
| Without doubling by the round | 6, 13, 12 | 20, 48, 41 | -, 43, 50 |
| With a stricter lane window too (below); two seeds | 4, 5 | 20, 14 | 50, 34 |
| That, but serving every request to send directly | 4, 5, 11 | 19, 20, 16 | -, -, - |
| That, and no wary wait | 7, 14, 13 | 30, 46, 43 | -, -, - |

Seeds differ nearly as much as rows do, so the case for doubling by the round is weak. We kept it at first (`12da3afb`), because it also removes a counter. Then two of 45,000 drawn runs, seeds 36003880 and 36010094, were too slow under adaptive
liars, where none of 77,000 had been before. In the first, the liars spoiled round after round, each of which then took 16 s. **So it was taken out again**, and the row "Without doubling by the round" is what ships.

**At full size the gain is smaller.** Seed 8 went 6 s without a ledger, where it had gone 13 s. Of 164,000 waiting payments, 75,000 were left 20 s after the fault, and 52,000 after 35 s, when the run ended. With the stricter
window too, seed 9 had 18,000 left after 20 s. So that window matters more there than the table suggests.

## What was dropped

**A stricter lane window**, which grew only by what the lane itself had carried in time. It helped here, as the table shows. But with nine tenths of the *processors* gone (`--cores 0.11 --starve 0.011`) it confirmed
250 payments a second in the place of 380, and the old p99 was back after 13, 10 and 15 s in the place of 11, 10 and 12. The three rules alone give 355 a second, and 11, 10 and 14 s. On one of those seeds they went 10 s without a ledger, against 5 s before.

**A slow start for proposals.** A leader listed at most twice the batches that a recent ledger had taken, and each failed round halved that. It did not speed the recovery. It shortened the longest time without a ledger, from
8, 4, 5 and 6 s to 3, 6, 5 and 4 s, and at full size from 5 s to 3 s on one seed. But an honest leader then lists little, so the penalty for leaving out too much had to be waived for later rounds, and for any ledger with as many batches
as there are nodes. A censor could hide behind either.

## What it costs elsewhere

A calm run is the same as before in every figure.

One liar costs at most 1.30 times the calm p99 on `small.toml`, as before. On `meridian.toml`, withholding costs 1.16 times and a forked lane 1.13. With four adaptive liars, no seed of eight has a slower slot than before.
The slowest takes 4.6 s in seeds 0 to 3, where it took 5.0 s, and 5.6 s in seed 6, as it did.

**Heavy loss costs more.** With `--rate 1000 --lossy europe` for 10 s, the run's p99 over five seeds was 1.5 to 1.9 s, and is now 2.1 to 2.5 s. We suspected the wary wait, and were wrong: without it, five seeds gave the same p99 to the digit. The cause is the
forgetting. Over twelve seeds the median was 2.05 s with it and 1.73 s without, since a direct copy is a second chance. We kept it. A state that never ends is worse than a third of a second, and links are TCP, which turns
a lost packet into a delay and not into a lost message. Being wary only after a queue of 150, 400 or 1,000 ms was worse too: 1, 3 and 0 seeds of four recovered.

## Still open

Ledgers still stop for up to 11 s at the onset, while the links carry what was sent before anyone knew. Afterwards the median link is only half to two thirds full while the backlog drains, and we have not found what sets that pace.
With no lane ever counted as late, or no request to send directly ever served, the best runs were back after 22 and 25 s. So 15 s will take more than mending these two loops.

## Ten seeds at the full size

With nine tenths of the bandwidth gone for 30 s, the longest time without a ledger was 7, 13, 11, 8 and 8 s for seeds 101 to 105, and 14, 15, 16, 10 and 8 s for 106 to 110. None had its old p99 back within 20 s.
The last five came after lanes began to pack lost payments first, so we suspected that change. But seeds 106 and 108 had the same 14 and 16 s without it.
