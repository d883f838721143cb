# Early seals

**The problem.** A gateway believed a ledger 135 ms after its node had closed it, at p50 on `small.toml`, and every order waited for that. A seal leaves once its signer has
closed the ledger, and rides with its next statement. The gateway asked for seals every 10 ms, on up to three ledgers a round, and each request took a turn of the replica. A request for a receipt slept 200 ms whenever seals were missing.

**The choice.** A validator applies the values that it has accepted, ahead of its tip, and sends a signature on the header with its acceptance. A gateway asks once for each proof,
before the ledger exists, and the node answers from memory when the signers are enough.

| Option | From the node to a proof, p50 on Meridian, calculated | Why not |
| --- | --- | --- |
| As it was | 820 ms | |
| Seals leave at once | 759 ms | 27% more packets, measured |
| The gateway believes its own firm's validators | 645 ms | Two captured validators could credit false money |
| Acceptances and a bare header | 623 ms | Unsafe: a value does not say which payments were applied. A control in `proof/early_seals.py` forges a header |
| **Early seals** | 625 ms | |

| Measured on `small.toml` | From the close until the proof |
| --- | --- |
| Before, real processes | 135 ms at p50 |
| The scheme at 2,000 orders a second, real processes on full cores | A mean of 9.5 ms, from when the node shows the ledger, with its download |
| The simulator, at each of 14 validators | At most 25 ms at p50, which a test holds. Most had 0 |

The long poll was not timed by itself. It can save no more than half a gap between polls and a turn of the replica, and is there to cut the requests for a ledger to one for its body and one for its proof.
The stream of ledgers could have carried the proof, but a header would then wait for its seals, and the download with it.

**Each ledger is still applied once.** A second state that ran ahead would have doubled that work. Instead the ledger is applied to a copy of the state, and closing it takes the copy. Accounts were
already shared between copies, and pages of spent bits now are, so a ledger copies the pages that it is about to hash again. That cost was not measured with millions of wallets.
The work comes after the turn's write is handed over, so it overlaps the sync of the acceptance, and both messages share a packet. A ledger that takes longer to apply than a sync delays the acceptance by the difference, and its own closing by that much less.

**What failed.** At first early seals went only to peers that had said that they can run protocol 4. That word is sent once, and in the simulator some links lacked it, probably since it came before
the link was up at the other end. Six of 14 validators then waited 14 to 56 ms. They now go to all that keep up, except those that have named an earlier version.

**What it costs.** Simulated nodes on 56 millicores, offered ten times their capacity, confirmed these payments a second on four seeds. The test of that asks for 2,700 on the first seed, which is within the spread even without early seals.

| Early seals go to | Seeds 1 to 4 | Mean |
| --- | --- | --- |
| Nobody, under protocol 3 | 2,846, 3,125, 2,725, 2,903 | 2,900 |
| All who get the acceptance | 2,678, 2,908, 3,000, 2,808 | 2,849 |
| The same, but a late one gets no packet of its own on a busy node | The very same | 2,849 |
| **Only the nodes that depend on the signer** | 2,784, 2,954, 2,943, 2,925 | 2,902 |

So a gateway of an outer firm that reads from a top firm's node waits for its own validators' seals, as before.

**What it leaves.** A receipt still has ordinary seals, so that every reader of an earlier version can check it, and waits one more message delay. In a stall a gateway may have confirmed a payment for which no node can yet give a receipt.

## Three message delays, left for later

A node could decide once a quorum of its own has voted to commit in round 1, which a prototype took from 574 to 424 ms. A model that explored every run of one slot forked that on 225 of 228 small maps with liars beyond the margin, on which
today's rules fork none. With *firm locks* it forked 4, and none among nodes whose quorums share an honest node with every certificate. Those are three rules: a node that voted to commit in round 1 prepares or accepts another value only on a whole quorum's word,
takes no other prepare certificate of round 1 as a reason to, and a node that has accepted one value does not vote to commit another there. Nobody has proved progress under them, and the fence, restarts and pledges would have to count votes to commit.
