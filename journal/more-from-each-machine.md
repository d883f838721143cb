# More from each machine

## The problem

Four validators with eight cores each held 145,000 payments a second, and the aim was 400,000. We [took the replica's thread to be the limit](memory-and-the-replicas-thread.md).

## The limit was a rule

On one quiet machine, nodes began to refuse at about 140,000 a second while the replica's thread was half busy and two fifths of the machine stood idle. Admission control reckoned that
one ledger closes in a second. So the charter's 32 MiB a ledger became 152,000 payments a second, and its 12 MiB for a firm 57,000, although thirty ledgers closed in a second and none was near full.
It now reckons with one ledger in the time that a slot takes, or in a second if a slot takes longer. Nothing changes where `ledger_ms` is a second or more.

These runs are of `four.toml` on a quiet 32-core EPYC without AVX-512, which the nodes shared with the load. Each cell has three runs, turn about with `d977a65`.

    scripts/measure_capacity.sh out --network networks/four.toml --workload workloads/capacity.toml --time 0.8 --rate 1.05

| p99 in seconds, at about | 125,000 | 150,000 | 182,000 | 220,000 | 262,000 |
| --- | --- | --- | --- | --- | --- |
| `d977a65` (`--rate 0.86`, five load hosts) | 0.18, 0.13, 0.14 | 2.17, 1.94, 1.89, with 5% refused | 10.8, 9.1, 8.7 | 7.5, 9.4, 8.8 | |
| All the savings below, with the old rule (`--rate 1.25`, five load hosts) | 0.13, 0.14, 0.14 | 0.45, 0.48, 0.47, with 2% refused | 30.9, 27.2, 26.4 | 32.9, 30.3, 30.0 | 29.9, 26.5, 26.3 |
| And the new rule (`efae4f9`, in a later series) | 0.12, 0.13, 0.12 | 0.13, 0.20, 0.13 | **0.19, 0.33, 0.15** | **0.51, 9.8, 0.49** | 1.42, 6.8, 2.04, with 3 to 20% refused |

In the second run of the last row, the machine's host took away 195 s of processor time, against 14 and 10 in the others. In the last step the machine was four fifths busy, and the load, which costs 56 µs
a payment, was itself over a second late. **So 400,000 is not shown, and one machine cannot show it.** At the busiest validator, which takes 48% of the payments, the replica's thread spent 3.3 µs on a payment and the API's 3.1.
On paper those stop near 300,000 a second. The second row is also a warning: in an overload, those who were refused waited three times as long as under `d977a65`. That run climbed higher, so it had more to drain.

## What a payment costs

    trellis-lab run --network networks/four.toml --workload workloads/summit.toml --time 0.7 --cores 8

| 100,000 a second, four validators on eight cores | p99, s | refused | µs a payment | memory, MB |
| --- | --- | --- | --- | --- |
| `d977a65` | 0.54, 0.84, 0.79 | 0, 8,590, 4,316 | 18.4, 19.0, 18.3 | 460, 455, 461 |
| `efae4f9` | 0.71, 0.43, 0.26 | none | 17.3, 17.5, 16.4 | 309, 297, 290 |

That is 6% less time. The API's thread got worse, from 3.2 to 3.5 µs at the busiest validator, and we did not find why. The memory is the gain of the [earlier work](memory-and-the-replicas-thread.md), which whole nodes had not yet shown.
The times below are from a crowded Xeon with AVX-512.

- **Small groups of signatures.** Pippenger's method in base 256 has a fixed cost of 350 µs. The API's groups, certificates and batches' authors are mostly far too few for that, and the fixed cost was a tenth of the busiest validator's time.
  Groups under 128 are now summed in base 16, and ours is the quicker from 5 signatures on, or from 9 with AVX2.

  | µs a signature, in groups of | 8 | 32 | 128 | 512 |
  | --- | --- | --- | --- | --- |
  | Base 256 | 43.8 | 12.3 | 5.0 | 3.2 |
  | Base 16 | 17.1 | 7.2 | 4.7 | 4.1 |
  | ed25519-zebra | 23.4 | 20.5 | 16.5 | 15.3 |

- **Reading inputs.** In a cached file of 2 GB, a record took 1,350 ns by `pread`, 600 by a `writev` from a mapping into a pipe, and **310** with a prefetch first. A plain copy takes 96, but a bad sector would then kill the node.
  In running nodes, reading fell from about 11% of the time to 3%. The price is two more uses of `unsafe`, and that `top` counts the cached pages as the node's memory. Packed files are read as before.
- **Spent bits.** A ledger hashed all 16 KiB of each page that it touched. BLAKE3 is a tree, so a page now keeps the hashes of its 16 chunks, and the changed chunks of all pages are hashed side by side. So are the Merkle tree's nodes, and the
  fingerprints of ids. No hash changed its value. This uses a routine that the library does not promise to keep. The bits of a batch's inputs are also fetched together now. That had shown no gain in a small benchmark, but in a node
  four fifths of the time to test a bit was the one cache miss.
- **Queues between threads.** A turn took at most 256 commands, with payments behind questions, and 512 KiB of a lane. A client's checks waited for the API's thread after every 1,536 payments. On paper each of these binds between 130,000 and 250,000 a
  second. They were lifted together, so we do not know which would have bound first.

At 6,000 a second, with a ledger every 200 ms and the two builds side by side on the same four cores, the median validator of `four.toml` went from 30.4 to 27.5 µs, and p99 from 0.42 to 0.38 s.

## A check that could not fail

`--uncached-outputs` looked for the store in the wrong folder, found no files, and said nothing. So no run before this one had cold outputs. A node now drops its own files, as it must for those that it has mapped. In that same run at
6,000 a second, on a busy disk, cold outputs took p99 from 0.38 to 0.98 s, and the time from 27.5 to 35.4 µs. We have no such figure for `pread`.

## Tried, and not kept

| | result | |
| --- | --- | --- |
| Thin link-time optimization, with one unit of code generation | **9% less time** at 140,000 a second: 16.2, 15.3 and 14.9 µs against 17.9, 16.2 and 16.8. The API's thread gained a quarter | One program took 158 s to build, not 77, and every test's would be linked that way. `CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` gives it to one build |
| No allocation for a payment's one subscriber | No gain that showed | The table's entries grew instead |

## What is left

Signatures are half of a validator's time without AVX-512. The writes of the log and of the outputs are still on the replica's thread, and the API still has one thread. Among 130 validators, two thirds of a node's time at a low rate goes to the
replica's thread, and no function has more than a fortieth. That network's time for a payment has not been measured again.
