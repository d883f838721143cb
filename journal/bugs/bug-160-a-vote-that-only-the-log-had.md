# Bug 160: a vote that only the log had

**The problem.** A ledger is logged with its commit certificate, and the log is synced before the vote journal. So a power cut can keep a certificate that has the node's own vote to commit, and lose that vote
from the journal. The vote had never left. But after its start the node served the certificate to whoever asked, and a node that is shown a statement of its own which it does not remember takes its disk for an old one.
So one liar and one power cut gave an honest node amnesia. No fork follows, but the node is silent for a window of ledgers. On a map where the others need either it or the liar, that is a halt until an operator overrides it.

It was always possible, if a node voted and closed in one turn and lost power between two syncs. Once writes became effects, a slow disk is in that state much of the time.

**How it was found.** By asking where else than in the journal a node's own signature reaches the disk.
`a_liar_cannot_give_a_node_amnesia_with_a_vote_that_only_its_log_has` failed at its first seed, with syncs of 200 ms. Its first draft only cut the node off from the honest, and staged nothing in ten seeds. It now takes the honest down too, so that
the node cannot sign again before the liar asks.

| Option | |
| --- | --- |
| Take a statement for remembered if the log has it | Not built. Peers show only the newest statement that they hold. After an image of the machine was put back, that one could hide forgotten votes in slots that are still open. It buys progress with safety. |
| Log no certificate with a vote that is not durable | Not built. A slow node would keep few certificates, even if its power never fails. |
| Log a ledger only once its votes are journaled | Not built. It puts two more syncs in a row on each payment's path. |
| **Withhold those certificates after a start** | Chosen. It costs nothing while a node runs. The node closed the ledger on the acceptances of a quorum, whose other members accepted without the lost vote, so no peer needs that certificate. |

A node with amnesia, or below its fence, withholds nothing. There the vote did leave, and its certificate may be the last copy.

**What is left.** The proof of a change of the map is a file of its own, and is never withheld. If power fails just as a node closes such a change, the same trick works until the node signs again.
So it does after a second start, if the node has replayed over 64 ledgers and a window meanwhile, and has signed nothing. [Bug 1171](bug-1171-a-proof-gave-a-node-amnesia.md) has since staged and mended these.
