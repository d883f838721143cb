# Five decisions made before the first line

These came from throwaway probes on a shared 32-core Xeon, run before the project began. They were not repeated here,
so trust their ratios more than their figures. One number scales them all: with 130 validators at 6,000 payments a
second, each microsecond spent on a payment costs the network 0.78 cores.

## Do not flood

stellar-core v27.1.0 spent 300 to 460 µs of CPU on each payment at each validator, and fell behind at 6,000 a second with
only four of them (3,463 applied, p99 22.5 s). Going from 4 validators to 16 took a node's SCP messages from 42 a ledger
to 568, and its bytes from 485 a payment to 1,167. So here a payment crosses each link once, in its lane, and a statement
goes straight to those who need it.

## Check signatures in large batches, with ed25519-zebra

| µs a signature | alone | 32 | 128 | 1,024 |
| --- | --- | --- | --- | --- |
| plain build | 45.7 | 24.3 | 20.4 | 17.1 |
| with the AVX-512 backend, picked at run time | 44.5 | 21.0 | 16.3 | 14.3 |

A lane's batch is too small to get to the right-hand column, so checks span lanes. `ed25519-simd` was faster still
(9.6 µs), but had to be compiled for AVX-512 and was at version 0.1. It was left out.

## Number the outputs, and keep them in a plain file

With 30 million outputs, and 18,000 payments and one fsync a ledger:

| | CPU µs a payment | worst ledger, ms | bytes written a payment |
| --- | --- | --- | --- |
| append-only file and spent bits | 1.2 | 39 | 88 |
| fjall, keyed by number | 18.3 | 554 | 403 |
| fjall, keyed by hash | 34.4 | 1,112 | 1,381 |
| LMDB, keyed by hash | 42.2 | 1,318 | 157,842 |

Any of the key-value stores would have cost more than the signatures do. The price of numbers is that an output cannot be
spent before it is confirmed. RocksDB and a cold cache were not tried.

## TLS over TCP, not QUIC

Sending and receiving one 900-byte message took 41 µs with rustls and 67 µs with quinn on one machine, and 29 against
87 µs on 130. Either is about one signature check, so messages are worth counting: one from everyone to everyone costs
0.7 core-seconds. QUIC was not tried under packet loss, where it might win.

## Distance sets the floor

A model with link delay alone gives a p99 of 3.89 s for plain SCP at 3-second ledgers, and 3.63 s if the first ballot
starts on the leader's value. With ledgers back to back it is 1.80 and 1.32 s. Against a bound of 5 s, that leaves about
one second for batching, syncs, apply and a dead leader together.
