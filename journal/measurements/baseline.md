# The baseline

**`6bb2ddd`**, tagged `baseline`: the first commit at which `trellis-lab run` worked. It has plain SCP with seven message delays,
checks every statement's and batch's signature on arrival, cuts a batch every 250 ms, sends each straight to everyone, checks wallet
signatures with ed25519-zebra, and reads inputs in apply.

`meridian.toml` with `peak.toml` on an otherwise idle 32-core AMD EPYC without AVX-512, a fresh seed each run. No run broke a promise,
and every payment was confirmed in the end.

| offered a second | `--time` | p50 s | p99 s | CPU µs a payment, median validator | |
| --- | --- | --- | --- | --- | --- |
| 6,000 | 0.1 | 26.4, 22.4, 22.3 | **56.4, 43.7, 44.3** | 54.4, 50.3, 50.5 | fails; it confirmed 3,000 to 3,400 a second |
| 3,900 | 0.05 | 3.73 | 6.26 | 54.0 | fails |
| 3,000 | 0.05 | 3.13 | 4.80 | 62.9 | **the highest rate that held** |
| 2,100 | 0.05 | 2.89 | 4.49 | 74.9 | holds |

`signature_floor_us` was 17.6 to 19.2. The processors were the limit. Of the 50 µs, 32 went to wallet signatures, 11 to the replica's
thread (mostly the signatures of statements and batches), and 7 to links. [`signatures.md`](../signatures.md) takes it from there.
