# The journal

One file for each key decision: the problem and how we knew of it, every option tried with its numbers, and why one was
chosen. Failures and wrong guesses stay in, because they are what the next person would otherwise repeat. Where a loser
was built, the entry names the commit that still holds it.

Start with [`starting-point.md`](starting-point.md), which has the probes that the design rests on, and
[`baseline.md`](baseline.md), which later figures are measured against. [`earlier-results.md`](earlier-results.md) has the figures from before the certified ballots.

| Subject | Entries |
| --- | --- |
| Agreement | [certified-ballots](certified-ballots.md), [proof](proof.md), [leaders-from-the-ledger](leaders-from-the-ledger.md), [congestion-collapse](congestion-collapse.md), [overlapping-slots](overlapping-slots.md), [what-the-window-broke](what-the-window-broke.md), [cheap-slots](cheap-slots.md), [ledger-time](ledger-time.md), [relaying-for-liars](relaying-for-liars.md), [a-forged-vote-muted-its-node](a-forged-vote-muted-its-node.md), [cut-off](cut-off.md) |
| Batches and overload | [one-owner-for-batches](one-owner-for-batches.md), [forwarders](forwarders.md), [cutting-batches](cutting-batches.md), [handing-on](handing-on.md), [one-rule-for-overload](one-rule-for-overload.md), [lane-window](lane-window.md), [late-batches](late-batches.md) |
| Payments and wallets | [spans](spans.md), [receipts-and-old-keys](receipts-and-old-keys.md), [dust](dust.md), [busy-wallet](busy-wallet.md), [hedging](hedging.md) |
| Trust and governance | [trust-edits](trust-edits.md), [quorum-analysis](quorum-analysis.md), [binding-motions](binding-motions.md), [changing-the-rules](changing-the-rules.md), [one-protocol](one-protocol.md), [membership-under-faults](membership-under-faults.md), [restarting-a-halted-network](restarting-a-halted-network.md), [changes-under-load](changes-under-load.md) |
| Storage and recovery | [storage](storage.md), [indexes](indexes.md), [catching-up](catching-up.md), [proving-history](proving-history.md), [lockstep](lockstep.md), [snapshots](snapshots.md), [archive](archive.md), [pruning-without-loss](pruning-without-loss.md), [aging](aging.md), [a-level-folder](a-level-folder.md) |
| The node and its costs | [components](components.md), [one-turn-one-sync](one-turn-one-sync.md), [signatures](signatures.md), [reading-inputs-early](reading-inputs-early.md), [waking-threads](waking-threads.md), [votes-on-the-replicas-thread](votes-on-the-replicas-thread.md), [memory-and-the-replicas-thread](memory-and-the-replicas-thread.md), [more-from-each-machine](more-from-each-machine.md), [real-packets](real-packets.md), [cost-of-a-request](cost-of-a-request.md), [costly-clients](costly-clients.md), [tracing-slow-payments](tracing-slow-payments.md) |
| The gateway | [gateway-books](gateway-books.md), [gateway-restores](gateway-restores.md), [gateway-remittances](gateway-remittances.md), [gateway-formats](gateway-formats.md), [gateway-partners-shares](gateway-partners-shares.md), [gateway-strangers-and-slow-nodes](gateway-strangers-and-slow-nodes.md), [gateway-measurements](gateway-measurements.md) |
| Testing | [simulator](simulator.md), [bugs-found](bugs-found.md), [review](review.md), [mutation](mutation.md), [load-and-record](load-and-record.md), [outside-check](outside-check.md), [peak-faults-on-the-small-network](peak-faults-on-the-small-network.md), [tests-that-failed-by-chance](tests-that-failed-by-chance.md), [fault-tests-changed](fault-tests-changed.md) |

## Superseded

An entry tells of the code as it was then. These describe mechanisms that are gone.

| Entries | What is gone | Read instead |
| --- | --- | --- |
| [scp-rules](scp-rules.md), [five-delays](five-delays.md), [four-delays](four-delays.md), [led-ballots](led-ballots.md), [leader-rotation](leader-rotation.md) | The earlier ballots, with their counters and early votes | [certified-ballots](certified-ballots.md) |
| [model-check](model-check.md) | The model check of those ballots | [proof](proof.md) |
| [dead-and-lying-leaders](dead-and-lying-leaders.md) | Leaders that each node chose and penalized for itself | [leaders-from-the-ledger](leaders-from-the-ledger.md) |
| [spreading-batches](spreading-batches.md) | One copy of a batch to each firm | [forwarders](forwarders.md) |
| [overload](overload.md) | Rations | [one-rule-for-overload](one-rule-for-overload.md) |
| [overlapping-slots](overlapping-slots.md), [cheap-slots](cheap-slots.md), [what-the-window-broke](what-the-window-broke.md) | Only their pace, timeouts and choice of leaders | [congestion-collapse](congestion-collapse.md), [leaders-from-the-ledger](leaders-from-the-ledger.md) |
| [changing-the-rules](changing-the-rules.md), [changes-under-load](changes-under-load.md) | Only their versions 2 and 3 of the protocol | [one-protocol](one-protocol.md) |
