# A payment's cost at high rates

## The problem

At `5c0b2fb9` a wallet's payment cost a validator 7.3 µs at 200,000 a second. The aims were 3.5 µs, and 650,000 a second on four cores. **Both are missed.**
The lab's load cost 36 µs a payment and gave out first, so it got [a load that is signed beforehand](../crates/lab/README.md#the-highest-rates). That costs 4.4 to 5.2 µs in requests of 50.

## The result

`trellis-lab capacity` on `four-wide.toml`, with the shapes of `limit.toml`, 6 million wallets, and 100,000 wallets' payments a second for 6 s. The four validators and the load shared
six cores of a **busy** Xeon with AVX-512 IFMA, and the data was in memory. The builds ran in turn. These figures cannot be set beside the 7.3, which is another machine's at twice the rate.

| | µs a payment | p50, s |
| --- | --- | --- |
| `5c0b2fb9` | 9.24, 10.40, 10.57 | 0.05 to 0.06 |
| `bc63844d` | 10.59, 11.53, 11.59 | 0.05 to 0.06 |
| With the changes below | 8.88, 9.16, 9.04 | 0.07 |

So the median fell by 22%, and is 13% below that of `5c0b2fb9`, where the aim was 52%. The last build also had the cheaper refusal below, which these runs, with no refusal, hardly use.

## What each change gains

The changes were not timed one by one. These are from one profile before (12.5 µs) and one after (9.1), so they include the machine's noise.

| Change | Gain, µs a payment |
| --- | --- |
| Entering payments wait up to 20 ms for a group of 1,024 | About 1.2, for 15 ms of waiting |
| Ids and leaves in 16 lanes | About 0.3 |
| SHA-512 in 8 lanes, on AVX-512 only | About 0.35 |
| A batch keeps where its payments end | About 0.1 |
| Confirmations written without serde, and no allocation for each waiter | About 0.1 |
| The field's fold rotates | 0.15 of a signature's 2.8, timed alone |

- BLAKE3's routine for many inputs takes only whole blocks. So ours is a plain loop over lanes, which `multiversion` builds for each instruction set, with no `unsafe`.
- The compiler had turned the fold's `x + 2x + 16x` into two 32-bit multiplications. Hiding only the `16x` behind a rotation gained nothing, since it then multiplied by three.
- The larger groups are off for 10 s after a client's bad signature, so workloads with invalid payments gain less.

## How far the limit is

On this Xeon a signature alone costs 2.64 µs in a group of 1,024. A squaring there is about 86 vector instructions on two ports, so little is left in that. With only AVX2 it costs 5.5 µs.
So 3.5 µs would leave 0.9 for everything else, which now takes about 5. The profile of that rest is flat: its largest entry, the replica's BLAKE3, is 2%.
Admitting and settling by batch, off the replica's thread, and binary replies were **not built**.

One run of `limit.toml` (`--time 0.8`) at `2beecf33`, on an EPYC without IFMA and with four cores a validator, held 200,000 a second at 13.4 µs, with a p99 of 0.19 s, and failed at 300,000.
No such run was made with IFMA, or of `5c0b2fb9`. At 2.6 µs, the replica's thread alone would stop near 390,000.

The indexes still merge on one core. A merge of new tables is one job, so we expect more cores to take shards, and so another format.

## Overload

[Bug 147](bugs/bug-147-new-payments-wait-behind-a-backlog.md) stays open. These ran four at a time on that EPYC, at `2beecf33`, with the nodes on three cores. Their calm capacity there was not measured.
The second number is the credit for a slow payment on a node that is not busy. A star marks the round in which the host withheld 63 processor-seconds.

| Workload | `PROMPT_CREDIT_PERCENT` | Confirmed a second meanwhile | p99 from 5 s after, s | New payments refused then |
| --- | --- | --- | --- | --- |
| Threefold | 200, 200 | 7,707; 7,069* | 1.53; 15.1* | 0; 1,474* |
| | 150, 150 | 7,884 | 2.37 | 57 |
| | 125, 125 | 7,632* | 33.9* | 1,275* |
| | 125, 90 | 7,530* | 1.75* | 0* |
| | 100, 100 | 7,375* | 1.35* | 0* |
| Tenfold | 200, 200 | 3,114 | 4.08 | 0 |
| | 125, 125 | 3,903 | 4.18 | 0 |

One run each shows no order, and at 100 the backlog drained at 5,700 a second in place of 9,200. So the constant stays at 200. The worst p99s came with refusals of new payments,
which come back as retries and then wait behind the backlog. Why those were refused was not traced.

Refusing is not free. At ten times, the API's thread took 27% of the nodes' time, most of it for each request and not for each payment. A refusal names its payment's id, so it
still needs parsing and a hash. And one that the API's full queue causes has the replica search the recent ids, which probably is what filled its thread far past the knee, where 780,000 offered gave 57,000.
Looking at an input's spent bit first spares that search. Its gain was not timed.

## `scheme-wallets.toml`

One run with [the earlier options](uncached-inputs.md), but with a working archive on the same disk, had a p99 of 1.60 s against the aim of 1 s, with no violation.
In that run all 15 nodes failed to stop cleanly on SIGTERM, for which the lab allows 20 s. They may still have been archiving the genesis to the one disk. That was not traced.
