# Five message delays, and which signatures to check

Two trade-offs about statements. Both sides of both are in `f702138`, behind `--tune early_ballot=` and `verify_direct_statements=`.
The runs are `meridian.toml` at peak for 30 s on one 32-core Xeon that had other work too, one run a row, so trust the medians and the
counts more than the p99.

## Open the first ballot on the leader's value

| | p50 s | p99 s | messages a ledger | CPU µs a payment |
| --- | --- | --- | --- | --- |
| seven delays | 2.74 | 4.33 | 1,299 | 17.6 |
| **five** | 2.47 | 4.26 | 1,071 | 16.6 |

Five saves 0.27 s, which is the two delays, and a sixth of the messages. On a simulated clock with 110 ms links it is 550 ms against 770.
The price is a leader that splits the vote: 1,660 ms at worst against 1,100, since a ballot is wasted. That happens once for each lying
firm, which is then passed over ([`led-ballots.md`](led-ballots.md) has since cut the usual cost), while the gain comes in every slot. The `scp` crate still offers both, because the plain protocol is what
runs after a failed first ballot, and its scenarios test it from the start.

## Trust the link for a peer's own statement

| | p99 s | replica thread, µs a payment | whole node |
| --- | --- | --- | --- |
| check each on arrival | 4.47 | 6.5 | 20.7 |
| **only when relayed or kept as evidence** | 4.26 | 4.0 | 16.6 |

About 600 statements a ledger at 45 µs is as much as half of all the wallet signatures now cost. The link has already proved who is
speaking, so the check adds nothing for the receiver. What is given up: a liar can send statements that cannot be relayed or held against
it. It could as well have sent those peers nothing.

**Since then** a good slot has come down to [four delays](four-delays.md).
