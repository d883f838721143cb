# Restarting a halted network

**The problem.** Edits go through ledgers, so a network that had lost five of its thirteen top firms could never drop them, and everyone's
money stayed inside.

| Option | Why not, or why |
| --- | --- |
| Found a new network from a snapshot | Every address's history and receipt is orphaned, and nothing says which snapshot is the last |
| Each survivor signs a *stop* with its tip and the commits that it accepted, and a tool builds the next ledgers from those, as Solana's restart does | With a window of open slots, a stop is a list. The tool must fetch bodies and rebuild ledgers outside agreement, a stop must outlive its disk, and a false claim needs its own rule. It is a second consensus protocol, run once in years |
| **Give the running protocol one more quorum** | Chosen. Agreement already carries accepted values from ballot to ballot, from a journal that already survives crashes and is fenced after a lost disk. What is new is an offline check and a few lines in `Membership` |

Both of the last two need the same survivors: 8 of 13 at a margin of two.

**Nobody accepts a restart unasked, even with a proof.** The proof holds for the charter's margin, and `meridian.toml` bears more liars than that.
If nodes and wallets accepted any proved restart, the real margin of a healthy network would fall to the charter's, and the promise to intertwined
nodes would be false. The price is that every firm and wallet must be handed one file. A wallet that lacks it can still pay.

**A wrong guess.** One set of slices, "the old ones or the survivors", seemed enough. It is right for proofs, where old ledgers have old seals. But a
ballot under it can wedge: one survivor may have accepted a commit with the help of firms now gone, and it takes five firms to block the others. For
voting the survivors replace the old slices, so that any one of them blocks. The cost is that one lying survivor can stall the restart.

**A second wrong guess** was that the others could then plan again. A blocking liar can do more than stall: it bound the survivors to a value with no body, or to two
values, and those votes outlive any plan. It could also have them close a ledger a year ahead. Requiring the body is not enough, since two valid values still split
them, and a claim to have prepared at the highest counter aborts the one value that a survivor may be bound to. So nodes now
[doubt blocking sets](../docs/safety.md#restarting-a-halted-network) while a restart is under way. The model check does not cover that mode. No fork can come of it, since it only withholds acceptances.

**A third wrong guess** was that a plan which no ledger would take is harmless. Its file stays installed, and it was judged against the state of the
moment. In the simulator a plan for a margin of 0 was void, the four missing firms came back, all voted to lower the margin to 0, and the plan then expelled the four.
Requiring equal margins would not have helped, and an expiry cannot work, since close times leap after a halt. Motions had had the same flaw, so a restart now
names the firms' last decision as they do, in a field that it already had. The price is one more plan if an amendment was agreed just before the halt.
Staging that found a crash: the voters grew back from the survivors under one map, and round trips were kept by their place among the voters. They are now kept by node.

**A fourth wrong guess** was that a node which lacks a restart need only stop at the ledger that carries it. The survivors first close the slots that were open. An outer firm that
needed three of five firms applied those ledgers on three survivors' seals, while the seven others, a quorum, could have closed different ones. The values cannot be marked, since they
were proposed before the plan. Marking the seals would take a second kind of seal in every reader, and a record of which old ledgers were closed under a restart.
So nodes now [demand a quorum's seals](proving-history.md), as wallets always did.

**Not done.** `trellis-lab sim` draws no restarts. A test of their own draws them, on graphs with one flat core and with at most one liar.
