# Clients and strangers that cost more than they are charged

Tests from outside found three ways to make a node spend without limit, and one way in:

- HTTP/2 requests of 450 one-byte header fields, on 128 connections and with no token, took over 2 GB.
- 2,000 idle connections to the peer port took the last file descriptor, and the store then stopped the node.
- A token's rate counted requests. Payments of 16 bad signatures, or 200 statements, held up everyone else.
- The API on loopback answered to any host name, so a web page could reach it by DNS rebinding.

## Measuring

`cargo bench -p trellis-cli --bench attacks` takes seven minutes. It runs eight real nodes of five firms that each need four, with 100 ms ledgers, on a
real disk. The attacked one has a limit of 1,024 files, and the attacker's token has 2,000 a second. Another client pays and reads there 330 times a second,
and the attack is off and on in turn, seven times. `TRELLIS_PROGRAM` runs it on another build with the same folder format.

These are the p99 of all that client's requests in ms, without and with the attack, on twelve cores of their own (`bcc2c49`, one run).
The goal was at most twice the p99, and under 200 MB.

| Attack | Payment | Balance | Header | New connection | Memory |
| --- | --- | --- | --- | --- | --- |
| None | 140, 139 | 6.2, 6.2 | 1.5, 1.2 | 2.0, 1.9 | +24 MB |
| A stranger's headers | 137, 145 | 5.0, 4.8 | 1.1, 1.3 | 1.5, 1.5 | +32 MB |
| A client's headers | 138, 138 | 4.7, 5.3 | 0.9, 1.0 | 1.2, 1.2 | +37 MB |
| The same as trailers | 142, 138 | 5.2, 6.5 | 1.0, 1.0 | 1.3, 1.6 | +16 MB |
| Idle connections | 138, 138 | 7.6, 6.6 | 1.0, 1.0 | 1.4, 1.3 | +33 MB |
| Bad signatures | 136, 136 | 4.5, 4.3 | 0.9, 0.8 | 1.1, 1.1 | +27 MB |
| Statements | 138, 138 | 4.3, 4.7 | 1.0, 1.1 | 1.3, 1.4 | +43 MB |

**The worse runs** were of three nodes on cores that other work had filled, at a load of 85 to 145. Payments did not slow there either, but trailers took
reads from 1.9 to 5.8 ms, and statements once from 1.6 to 4.4. The node closes a connection with trailers at once, so that attack
amounts to a burst of 128 new connections each second, all accepted on the API's thread.

Before, with an earlier form of the benchmark, on a real disk: a stranger's headers took 2,384 MB and payments from 320 ms to over
10 s; idle connections killed the node; bad signatures took payments from 171 to 2,165 ms; statements took reads from 60 ms to over 10 s.

## Headers

The HTTP library decodes all that it can read before it hands over any request, so refusing requests is too late. Lowering its
bound on streams would break clients that wait on thousands of payments over one connection. So the node gives it a few kilobytes
in each turn, within a limit on the sender's bytes. That bounded memory at once. The waits took more tries:

| Turns, and limits | Header's p99 under a stranger, and under a client |
| --- | --- |
| 16 KiB for clients; the first 2 KiB free; bursts of 100 ms | 18, 52 |
| 2 KiB of headers for clients too; bursts of 20 ms | 27, 34 |
| Only the first 512 bytes free | 5.3, 9.1 |
| A client's fields counted as 32 bytes each | 3.1, 5.5 |

We blamed the size of a turn, and were wrong: it was the free bytes of 128 connections that arrived together. The price is that
during such an attack, a new connection whose first request is over 512 bytes waits in the strangers' queue, about a second.

Connections first queued for the limit on a lock. A connection whose peer stops reading is not polled, and would have kept that
lock for good. They now reserve bytes instead, which holds up nobody.

Trailers expand in the same way, and the library keeps them even for a request that nobody reads. It has no setting for that, so
the node follows the frames' headers itself, and closes a connection that sends any.

Reading slowly had a cost that the benchmark found: a client's connections lingered until they were all that the node had room for.
Now a client with over half gives one up to a newcomer.

## Cost

Rates alone do not isolate, since an operator may give a high one. So there are both: a charge, and a share. Each client has its own
queue for signature checks, and half of the threads that read.

A price list for each route would be wrong for the first address with a million payments. Reads are charged the processor time of
their thread instead, which a busy machine does not inflate. That is known only afterwards, so the bucket must allow debt.
`governor` does not, and `async-speed-limit` does. It replaced both `governor` and the links' own bucket.

## Revoking

SIGHUP reads the clients from the configuration again. A route for it would need an administrator's token, and watching the file
would act on one that is half written. An empty list used to mean that no token is needed; after a reload it means that none is valid.

## What is left

A flood of new connections still costs the API's thread a TLS handshake each. A node without tokens cannot tell clients apart.
