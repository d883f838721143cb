# Motions, an upgrade and a restart, at size and under load

**The problem.** All three had been tested on a handful of nodes, with sixteen payers. That showed that they work, and nothing of what they cost.
The lab now has two more [actions](../workloads/README.md), `upgrade` and `command`, so its open-loop load and its checker apply to the first two.
[`earlier-results.md`](measurements/earlier-results.md#while-the-network-changes) has the figures.

```sh
trellis-lab run --network networks/small.toml --workload workloads/motions.toml --time 0.5 --wallets 0.1 --ledger-ms 0 --out out/motions
trellis-lab run --network networks/meridian.toml --workload workloads/upgrade.toml --ledger-ms 500 --protocol 1 --old-program OLDER --out out/upgrade
cargo test --release -p trellis-cli --test as_a_user -- meridian --ignored --nocapture --test-threads 1
```

The restart is a test and no workload, since the lab's checker would rightly call every ledger after it one that no quorum closed.

## A motion held up every payment

Each motion left a gap of 0.4 s between two ledgers, where 0.13 is usual, because the window of open slots drained before it. A change of the map or the
charter needs that. A new asset or issuer does not, since no vote depends on either.

| | p99 before; with the motions, in three runs |
| --- | --- |
| Drain the window for every motion (versions 1 and 2) | 0.73, 0.70, 0.70; **0.82, 0.79, 0.80 s** |
| Enact those of assets in the ledger that sees them endorsed (version 3) | 0.73, 0.69, 0.72; **0.67, 0.67, 0.67 s** |

A longer phase would have hidden the gap, and met the goal without any change. It alters what ledgers do, so it is a new version of the protocol. A stolen
issuer key now also stops counting a window sooner. The first phase includes the start of the load, which is why it is the slower.

## Frozen firms could not be left out

With five firms' nodes frozen and their machines up, the links stay open. `trellis recover plan` counted links, so it said that the halted network
needed no restart, and `--gone` did not change its mind. Every earlier test had killed its nodes. A node's status now names the peers that leave
pings unanswered, which the failure detector already knew, and the plan counts those as missing. It also takes `--gone` at its word, for a firm that answers but will not vote.

When the five woke, they served their last ledger as any node that is cut off does. A wallet that listed one of them first showed the balance from before
the halt, and would have for ever. `balance` and `history` now look for a node that is not stalled. The SDK's reads do not.

## Wire versions

Builds of different wire versions do not link. We did not add negotiation, since each build would then carry two encodings of every message, which is the same work as adding
a kind of message under a new version of the protocol, and that needs no more machinery. But the rule against raising it was only a sentence, and was broken once.
A test now holds each build to [recorded messages](../crates/lab/tests/recorded_messages.txt) of 17 kinds. It leaves out the rarer kinds, and the compression of votes.
An older build also refuses a `node.toml` with a key that it does not know, so going back needs the older file.
