# Four message delays

**The problem.** A good slot took five message delays of about 120 ms: the proposal, the vote to prepare, accepting that, the vote to commit, and
accepting that. The p99 of a payment was 1.10 s against a target of 1.0. Ballot 1 has nothing below it to abort, so the third and fourth steps
can share a statement. That saves one delay, and one statement in five.

In `crates/scp/tests/network/delays.rs` (110 ms a message) a good slot now takes 440 ms and four statements a node, where it took 550 ms and five.
A dead leader, an even split and the worst of 512 splits take what they did. It has not been timed on real machines.

## The first idea stalls

The first idea was one rule: vote to commit `(1, x)` on accepting it as prepared. It cannot fork, but confirming had a second job. It made sure that
every intact node would *hear* of each lock. Each stall below is among A, B and C, who need three of four, once the fourth, a liar, falls silent.

| | The stall | The rule that prevents it |
| --- | --- | --- |
| 1 | The liar helps A alone to accept `(1, x)`. B goes on to `(2, y)`, which is also a vote to prepare `(1, y)`, so the liar can help C to accept that. A is locked on `x` and C on `y` for good. We had guessed that only one value could be held. | The quorum must stand on the very ballot, and a node stands on one value at counter 1. |
| 2 | A holds `(1, x)`, and the others confirm `(1, y)` with `y < x`. In published SCP that does not abort `(1, x)`, so A is never released, and whoever votes to commit `y` cannot follow A. | At counter 1 every value aborts every other. |
| 3 | A alone holds `(1, x)`. No leader but A has reason to name `x`, and A can vote for nothing else. | Nodes that leave counter 1 without a commit vote help to prepare `(1, x)`. |

Options for the third:

| | | |
| --- | --- | --- |
| Wait for the holder's turn to lead | Up to 130 rounds on `meridian.toml` | No |
| Leaders prefer a value that a peer says it holds | Liars claim another. If the first leader split the votes, both claims can have a blocking set of voters behind them, and a leader cannot tell which is true | Tried in part, and dropped |
| The holder forwards the signed votes | Liars' direct statements [need no valid signature](five-delays.md), and a quorum is only its own node's | Not built |
| **Let the claim be confirmed like any other ballot** | No new field. A false claim is confirmed only if that releases the true one | Kept |

The vote has since gone, with the move to [certified ballots](certified-ballots.md). An early vote is `commit_counter = 1` with `high_counter = 0`, which used to be insane.

## The price

- A stranded early voter can cost the first honest leader its round. With the tests' long timeouts and three liars of ten, such a slot takes 4.4 s at
  worst, and ends in round 3. A leader could guess from the claims to save that round; we left that out.
- A node no longer moves to a greater value within counter 1. If it is needed for that ballot, the ballot now counts as lost and round 2 carries the value on.
- The second and third rules also hold with `led_rounds = 0`, which casts no early vote. That setting is no longer quite SCP as published.

## The model check

The [model](model-check.md) runs the shipped rules, so it has the early vote, and its liar can claim one. Claim 5 used to leave out a leader that has
confirmed nothing while others are locked. Now that leader's round must decide, or end with every node having confirmed something.

| Graph | Counters | Window | Infinity | States | Claims | In CI |
| --- | --- | --- | --- | --- | --- | --- |
| Three of four | 1 | 2 | no | 86,478 | all | yes |
| | 1 | 1 | yes | 24,432 | all | yes |
| | 2 | 1 | no | 118,572 | 1 to 4 | |
| Lopsided pair | 2 | 1 | no | 4,574 | all | yes |
| Befouled pair | 1 | 2 | no | 37,107 | 1 and 4 | yes |

Three of four with 2 counters and all five claims found nothing in 35 minutes of processor time, but **did not finish**.

The rules were broken by hand, one at a time, on three of four:

| Change | Counters | Result |
| --- | --- | --- |
| The first idea, as it stood | 2 | Claim 3 fails |
| Vote early on merely voting to prepare | 1 | Claim 3 fails |
| Vote early at any counter | 2 | Claim 3 fails |
| Vote early on accepting, without a quorum on the ballot | 2 | Claim 3 fails: stall 1 |
| A lesser value does not abort a greater at counter 1 | 2 | Claim 3 fails: stall 2 |
| Nobody helps to prepare an early vote | 1 | Claim 5 fails: stall 3 |
| Move to a greater value within counter 1 | 2 | Claim 5 fails: one node accepts commit for a ballot that another accepts as aborted |

## The simulator

The adversary has a new move, *strand*, in three attacks of ten. In 3,000 drawn seeds, the rare path on which those who left counter 1 prepare an early vote was counted 1,330 times.
Two seeds failed, against one without this change: in both versions, two overridden nodes that forgot a ballot on which a third was locked; and here an old
disk that reused a statement's serial. On a later commit one of 3,000 failed, a node that could not get past an old trust map. We saw no early vote at work in any of them.

On `meridian.toml` with four top firms lying, the slowest slot was 6,656 ms, in 21 seeds. [It was 6,653](leader-rotation.md) in 24 before.

## A second reading

Someone who had not written the rule looked for a fork, and found none. That reading, and the runs after it, found two stalls.

- **A lock moved to another value.** A quorum that does not block a node can show by implication alone that a ballot is prepared. The node confirmed that
  ballot without having accepted it, and so kept its commit vote while its ballot changed value. This is older than the early vote. It takes three values,
  and the model check has two. Implication now counts toward accepting wherever it counts toward confirming.
- **An early vote under wrong clocks** (seed 1003762, one run in 18,000). The others had restarted with right clocks, and would not help to prepare a value whose
  close time was 51 minutes off. Waiving the clock for every claimed vote would let one liar move ledger time. So it is waived only after six rounds, and only
  if a blocking set nominated the value.
