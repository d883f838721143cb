# The load, and where its record is checked

The load shares a machine with the nodes that it measures, and whatever it is late by counts in the latency. All figures
here are from a 32-core machine that other work kept at a load average of 70 to 140, so they are pessimistic.

## One set of books

Splitting the wallets among threads is the obvious way to scale, but then money paid to another thread's wallet must be
passed over or lost, and "the most recently confirmed output" has no meaning. So one thread decides every payment, in
wallet numbers only, and keys, signing and HTTP happen in a task for each payment. The split was not built.

Against a stand-in server, with 30 million wallets and 100,000 payments a second for 7 s:

| the server | CPU µs a payment, the server's 2 to 7 included | late, p50 / p99 |
| --- | --- | --- |
| confirms, in bursts every 2 s | 37, of which 7 on the deciding thread | 0.05 / 0.49 s |
| says "try later" for 9 s: 3.3 refusals a payment | 103, of which 10 | 0.36 / 0.77 s |

So 100,000 a second is about its limit. On several hosts each does have its own wallets.

## A wrong guess: threads by the mean rate

The first version had two threads at 6,000 a second, for 0.7 cores of work. On `small.toml` it was 0.40 s late at p99, and
the last client heard of a ledger 0.3 to 0.9 s after the first. A ledger's 18,000 answers come at once, at about one
request each. It now has a thread for each 1,500 a second and asks for a higher priority.

That run cost 127 µs a payment, about a quarter of it in curve arithmetic and the rest spread thin. Taking the nonce
from the key tables removed the one multiplication. What is left is three times what it costs at 100,000 a second, where a
dozen payments share a request.

## The genesis

Wallet n's key is the sum of two table entries, and a chunk's keys share one inversion. Thirty million wallets with 61
million outputs, 2.7 GB written and synced, take 3 s on 32 cores and 11.7 s on two. So it is not cached between runs.

## Checking on the load hosts

A record takes about 160 bytes a payment: over 500 MB for ten minutes at peak, where 145 hosts were to hand back 64 MiB.
Each load host therefore replays the ledgers and checks its own record. The busiest one's summary, with ledgers twice a
second, comes to 391 KB, which a test holds it to. The price is that one node's reads from different hosts are not compared.

## Open

`overload.toml` with `--wallets 0.2` broke no promise, and failed every expectation: about 10,000 confirmations a second,
with the load itself up to 57 s late. The whole run got about 7 cores, so it shows little. But 2.9 million of its 21 million
submissions ended in a broken connection, with no fault applied, and the cause was not known. Reports now give the reasons,
and [overload](overload.md) tells what came of it.
