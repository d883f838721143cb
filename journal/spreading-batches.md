# Spreading batches: one copy to each firm, while a lane is busy

This has since been replaced by [forwarders in each region](forwarders.md).

## The problem

An author sent each batch to all 136 peers. On Meridian at peak the busiest validator, which also packed all of its
watcher's payments, uploaded about 155 Mbit/s and its colleagues 80. A 100 Mbit/s link cannot carry that.

## What was built

`87eb15d` holds all three variants, as `--tune spread_from_bytes_per_s=none|0|N`: never, always, or while the lane carries
N bytes a second. The code is `crates/replica/src/mempool/spreading.rs`.

The author sends to one present validator of each other firm, in rotation, and that *go-between* passes the batch to its
colleagues. That is about 53 copies instead of 136, for one more hop of 10 ms. Relaying by region would save more, but
nodes do not know regions, and a firm would depend on another firm for its batches.

- **Leaders' firms are sent to directly**, as is the author's own. A leader that lacks one batch and lists the next passes
  the first by for good, so otherwise a lying go-between could cost other firms' clients a ledger.
- **A go-between** passes on only what came from the author's link and fitted the author's budget, once, to its own firm.
  The author pays for it from its ration, and at most 250 a second go on, which leaves the go-between credit for its votes.
- **Blame.** A node that had to fetch a batch cannot tell whether the author or the go-between kept it. After two misses
  within five ledgers it asks the author to send to its firm directly for 32 ledgers, and only misses after that are
  strikes. So a lying go-between costs its firm a few fetches, and a withholder in effect gets five more ledgers of grace.
- **A watcher** turns to its firm's next validator after every 16 KiB. A quiet one so keeps to one lane for long, and a
  busy firm's lanes are all cutting batches anyway.

**Authors' signatures on passed-on batches are checked one by one.** The bulk check rests on the link having proved the
author. Without that, a go-between's forgery would use up the author's budget, reach the log, and get the lane struck for
its bad payments, all before the check. Holding batches outside the pool until a group has formed would be sound, but was
not built: few lanes are busy, so groups would be small. Direct batches are still checked in bulk.

## Figures

Meridian on one 32-core machine, `--rate 0.25 --wallets 0.05 --time 0.05 --upload m01=25`, with the threshold scaled down
alike, to 4,000. One run each, **at a load average of 70 to 130**, so the waits are all worse than they should be. All three
records passed the checker; only the middle run kept p99 within 5 s. Upload is all that was sent, over the 30 s of load.

| | m01's validators, Mbit/s | median validator, Mbit/s | p99, s | m01's p99, s | received a payment, bytes | CPU a payment, µs |
| --- | --- | --- | --- | --- | --- | --- |
| never | 21.9, 28.7, 14.4 | 4.0 | 7.64 | 9.21 | 533 | 36.4 |
| while busy | 7.0, 8.4, 9.4 | 3.7 | 4.98 | 5.30 | 360 | 33.1 |
| always | 9.2, 9.8, 8.2 | 3.8 | 5.57 | 6.40 | 359 | 33.3 |

Without spreading the cap binds, and nodes receive many batches twice, probably because they fetch from others what is
still in the author's queue. These runs do not separate the other two. The default is "while busy", from 16,000 bytes a
second (17 Mbit/s if sent to all), because it leaves the many small lanes with one hop, no go-between and the bulk check.

The watcher's turns even out a firm: uncapped and with no lane busy, m01's validators sent 5.0, 4.9 and 5.1 Mbit/s in a
network of 40.

The simulator draws the setting, and has a graph with enough large firms to need go-betweens. Of 5,000 seeds one failed, for
a reason that had nothing to do with batches (4965 in [`bugs-found.md`](checks/bugs-found.md)). After that fix all 5,000 passed.

## At full size

`meridian.toml` at peak for 30 s on one machine, with each of the busiest firm's nodes capped at 100 Mbit/s (`--upload m01=100`), one run each.
Never spreading is in `f702138`, as `--tune spread_from_bytes_per_s=none`.

| | p50 s | p99 s | most upload, bytes for each payment of the network | first ballots |
| --- | --- | --- | --- | --- |
| straight to everyone | 2.83 | 6.72 | 1,527 | 91% |
| **by firm while busy** | 2.60 | 4.63 | 654 | 100% |

On separate machines, with no cap, the busiest validator sent 3,255 bytes for each payment of the network (156 Mbit/s) before this and before
watchers took turns, and 881 to 916 bytes (44 Mbit/s) after.
