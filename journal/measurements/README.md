# Measurements

The figures of earlier builds. [The book](../../docs/performance.md) has today's.

| Entry | What it records |
| --- | --- |
| [baseline](baseline.md) | Measure later work against the first commit that ran, which held 3,000 payments a second with a p99 of 4.8 s |
| [earlier-results](earlier-results.md) | The figures from before the certified ballots |
| [figures-of-earlier-builds](figures-of-earlier-builds.md) | The figures that the book had gathered from many commits |
| [results-along-the-way](results-along-the-way.md) | The results from several commits, while the certified ballots were built |
| [what-the-fixes-cost](what-the-fixes-cost.md) | The figures of the builds between 0.1.0 and `5c0b2fb9`, run in turn |
| [protocol-2-and-the-first-step-of-the-node](protocol-2-and-the-first-step-of-the-node.md) | What accounts and the node's redesign are to reach, beside what they have reached, and what is left out |
| [results-of-the-first-target](results-of-the-first-target.md) | The figures of `90190b1`, with a machine for each node |
| [towards-the-scheme](towards-the-scheme.md) | What 20,000 a second through gateways asks for, beside what is reached, and what is left out |
| [release-0.2.0](release-0.2.0.md) | Each aim beside what 0.2.0 reached, and what was left out |
| [the-scheme-on-separate-machines](the-scheme-on-separate-machines.md) | On 130 validators the scheme misses its waits, also at 5,000 a second |
| [meridian-with-room](meridian-with-room.md) | At full size the node is slower than `5c0b2fb9` only when it is short of processors |
| [full-size-on-one-machine](full-size-on-one-machine.md) | With 30 million wallets on 32 cores, waits are shorter than 0.2.0's, but a flood still misses 5 s in two runs of three |
| [earlier-scaling](earlier-scaling.md) | What a validator paid in networks of 14 to 1,000, before the certified ballots |
| [gateway-measurements](gateway-measurements.md) | What one gateway carries, and 100,000 remittances under random kills |
