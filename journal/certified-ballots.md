# Ballots with certificates

**The problem.** Nobody had made the ballots fork, but they could halt the network for good. After a power cut, two of four survivors could be locked on different
values, with the statements that would release them gone. Seed 91119265 was a lock on a value whose nominators had left or lost their disks. One liar and one
wrong clock could move ledger time a day ahead. Ten earlier stalls had each been mended by a rule of its own, and one of those rules caused the next stall.

All had one cause. In SCP a node says "I have seen a quorum", and cannot show it, because in an open network nobody knows all the slices. Here the trust map is ledger
state. So the signed votes of a quorum are proof for every node, and a lock can be stored and shown with its proof, as in PBFT.

## What was built

The five rules at the top of `crates/scp/src/lib.rs`. They are IBFT's round change, followed by SCP's accepting and confirming. Gone are the nomination protocol's own voting, ballot counters and
their ceiling, the second prepared ballot, the early commit vote, the leader's wait for hidden locks, doubting blocking sets, and the plain mode that nothing shipped could reach.

## Choices on the way

**Three message delays instead of four?** A node could externalize on its own quorum's votes to commit, as PBFT does. But then a certificate from *any* quorum would decide what it may
vote for next, and promise 1 would rest on all quorums of the map intersecting. With the fourth step it rests on the node's own quorum alone, however many firms lie. We kept four.

**One signature or two.** A statement used to say all that its node's earlier ones had, so only the newest was kept. A certificate needs each vote signed by itself. Signing both would
add 64 bytes to each of 180 messages a slot. Each statement is now one vote, and nodes keep the newest of each kind. A vote does not name the trust map, since a slot has only one, and
a node that is shown its own forgotten statement must be able to check it without knowing that map.

**A request reports only a round.** The value is in the prepare certificate, which the requester sends to the next leader alone. That is 1.7 KB to one node, and not to sixty.

**Accepting without a certificate.** A node that lags by thousands of ledgers may be needed in a quorum, and nobody has those certificates any more. Keeping them in the log would cost over a gigabyte a day.

| Accept on the word of | What goes wrong |
| --- | --- |
| A blocking set, as published SCP does | A safe map can have a node that one liar blocks, and in a restart every node is one. The liar binds it for good to a value with no body. |
| More firms than the safety margin | Four top firms of `meridian.toml` block nobody, but are more than its margin of two. They could bind everyone. |
| **Both** | Chosen. |

A node that accepts in this way goes on voting, since it has no proof for the others.

**Checking signatures.** A link vouches for its peer's votes, so they are checked only once they make a quorum, all together, and only as many as a least quorum needs. That is about 22 for each certificate on `meridian.toml`.

**Timeouts.** They grow with the rounds that a node has waited out itself, and not with the round's number. Liars that end rounds early then cannot lengthen later ones, and four faulty leaders in a row each cost the same.

## Wrong guesses

- We deleted the record of forgotten statements, since a node whose amnesia is overridden counts as a liar anyway. Two scenarios failed: the node then contradicted what its peers remembered, and
  left evidence against an honest firm. It is back. Such a node can have a lock without its certificate, so a request reports no lock above the certificate that its node holds.
- Sending votes to voters alone broke relaying where a voter's only link is to an outer node. Seed 378 took 91 s to recover. A slot that is overdue now goes to everyone.
- The first estimate of latency counted a slot that had sat out a partition in full. Eight such slots made the next timeout over 90 s, and five of 400 seeds made no progress. A slot now counts for at most three steps, as they were when it opened.
