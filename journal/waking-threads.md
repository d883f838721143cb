# How often a node's threads wake

Votes have since lost their thread: see [`votes-on-the-replicas-thread.md`](votes-on-the-replicas-thread.md).

## The problem

With 137 nodes on 32 cores at 6,000 payments a second, a node has about 60 ms of CPU a second for all but wallet
signatures, and it receives some 600 messages a second. Most are small, and they arrive one at a time. Each can wake a
link's thread and then the replica's, and a waking costs more than decrypting and decoding the message.

## The design

- One thread for each channel, not one for all links. It keeps the encryption of a batch for 136 peers away from votes,
  and lets each channel have its own patience. Running the links on the replica's thread would save a hop, but an fsync
  would then hold up every send; that was not built.
- A broadcast crosses to its channel's thread once, and is encoded and fanned out there.
- A link's thread wakes the replica only when it has run out of work, so one round of sockets makes one turn.
- The lanes' thread naps after any work, and the replica naps for batches and clients' calls, but not for votes.

## How long to nap

`meridian.toml`, `peak.toml --rate 0.25 --wallets 0.01 --time 0.025`, one run each, with the naps read from the
environment. CPU is the mean over all nodes of 9 s of `/proc/PID/task/*/schedstat`. The machine was very busy (load 75 to
113 on 32 cores), so the waits say little and the CPU is on the high side. All three runs passed the checker.

| naps in ms: replica, lanes, votes | ms of CPU a second: replica, lanes, votes | together | runs a second | p50 / p99 s |
|---|---|---|---|---|
| 0, 0, 0 | 23.6, 18.3, 13.4 | 55.4 | 882 | 2.38 / 3.89 |
| **10, 5, 0** | 21.0, 12.9, 12.9 | 46.7 | 585 | 2.52 / 4.16 |
| 20, 10, 2 | 19.8, 10.8, 11.6 | 42.2 | 333 | 2.46 / 4.04 |

The middle row ships. The last saves another 4.5 ms a second, but can add 2 ms at each end of every vote and up to 50 ms
to a batch's way, which counts when ledgers are short. The constants are `NAP` in `inbox.rs` and `LANES_NAP` in
`links/mod.rs`.

## A wrong guess

Starting 137 nodes cost each 1.19 s of CPU in handshakes. We suspected crossed dials and the kernel's search for free
ports. A profile showed P-384 arithmetic: the TLS library chose it over X25519. With X25519 alone it is 0.24 to 0.28 s.
That is cheap enough to open the history connection with the other two, rather than on demand, which gives a link just
two states.
