# Twice what it can take

All runs are `small.toml` with `overload.toml`, on a 32-core machine that others were using hard. Its load average is given for each.
None broke a promise.

## The problem

With the nodes kept to three cores and offered 40,000 a second (load 30 to 80), the network confirmed 8,260. Ledgers came 10 s apart,
and a validator received 496 bytes for each payment of 209. Nodes took on two ledgers' worth or more, so waits passed the clients' 5 s of
patience, clients sent the same payments elsewhere, and ledgers filled with copies. Nothing told a node that it was short of processor.

A client also shuns a silent node for 10 s. So one payment that waits for a second ledger empties a whole lane for three.

## What nodes do now

`replica/src/clients/allowance.rs`. Once ledgers are half full, the nodes together take on 95% of one ledger, counting the one being
agreed. Each works out its part from what the last ledger took from every lane, so nothing new is sent. A machine that needs over a second
to finish a decided ledger divides less, down to a sixth of the ceiling, and works its way back up.

Tried, with ledgers of 8 MiB, which hold 13,400 a second, and 25,000 offered:

| | a second | load | |
|---|---|---|---|
| Each may claim whatever nobody used (`2f66f5e`) | 12,405 | 35 to 55 | All claim it at once. Ledgers overflowed, and one that followed held 11,887 of 40,000. |
| Parts that add up to the whole (`b954380`) | 8,932 | 55 to 135 | Ledgers fell as low as 3,940. The guess: shunned lanes left their parts unused, and the rest could grow by only a quarter. |
| And what is unused is shared out again, 0.9 s before the proposal | 8,811 | 40 to 130 | Slots took 1 to 3 s on that machine. |
| And an eighth is held back when the rush begins (`8c1bb8f`) | 12,773 | 55 to 85 | Nine ledgers in a row held 38,124 to 38,551. |

The machine's load differs so much that the rates do not rank these. The last was kept because it alone cannot hand out more than a ledger
while things are steady. With ledgers of 4 MiB, the record shows each of nine firms that asked getting 2,070 to 2,353 places in one
ledger, though the busiest asked ten times as often as the least.

## Results

| limit | best rate | offered | confirmed | p99 afterwards | median validator | load | |
|---|---|---|---|---|---|---|---|
| ledgers of 8 MiB | 12,700 | 25,500 | 12,773 | 3.62 s | 229 MB | 55 to 85 | passes |
| four cores for all 15 nodes | 21,000 | 41,800 | 18,200 | 3.68 s | 274 MB | 55 to 85 | 87%, where 90% is asked; 5.04 s before the rush |
| ledgers of 32 MiB, before the eighth was held back | 51,000 | 100,000 | 43,999 | 4.39 s | 494 MB | 100 to 120 | 86%; the load was 5 s late |
| ledgers of 32 MiB | 51,000 | 102,000 | 30,472 | 25.9 s | 522 MB | 90 to 120 | fails; the load was 29 s late |
| ledgers of 32 MiB, at `e067a1e`, alone on the machine | 51,000 | 102,000 | 49,601 | 3.64 s | 517 MB | its own | passes; the load was 2 s late |

The best rate under a ceiling is 95% of it. On four cores it is the last step of 3,000 at which nothing was refused. At full size the load
itself needs over 12 cores, and when it falls behind, its clients take every node for silent.

"Afterwards" begins 40 s after the rush. Refused clients keep trying, so the overload lasts until their backlog is gone, some 28 s.

## Costs

Refusing used to look an id up in every ledger of the last 160 s. A confirmed payment has spent inputs, so now one bit says that it is new.
What remains on the API's thread is flat: copying 11%, the id's hash 10%, JSON about 10%.

A node that gets over 2,000 payments a second waits 4 ms to check their signatures together. At 4,000 a second, side by side, its API's thread
took 45.6 µs a payment against 52.0. Quieter nodes do not wait, since they would find no company.

## The broken connections

A reply that comes over 5 s after its request was given up counts, in the client's HTTP/2, as the node's error, and the 1,024th ends the
connection with every request on it. `late_replies_to_abandoned_requests_do_not_break_the_connection` showed that, and the client no longer
counts them. It fits the first run, whose load was 57 s late. But it is not proved to be what happened there: three runs of the old code,
starved in different ways, broke no connection.

## Open

- The pace is learned from a slow ledger, so the first one of a rush is too large, and its clients shun their nodes.
- A lane that was shunned needs up to seven ledgers to have an equal share again.
- While ledgers are rationed, a watcher gets half of what a validator of its firm does, or less.
- A node remembers every id for 160 s. Minutes on end at 51,000 a second would take some 300 MB more than these runs did.
