# Where our SCP departs from the published one

`crates/scp` follows Mazières's paper and stellar-core except in the points below. None touches the reason that there
is no fork: a node accepts commit for one value at most, and externalizes only what a quorum has accepted.

The largest departure, a leader for every ballot, has [its own page](leader-rotation.md). Where it differs from what follows, it is the later.

## Nomination

**A follower echoes one value of each leader, its favourite.** Lists must be bounded, and they only grow. If followers
take a new value from a leader each round, one liar can fill them, after which no honest value fits. So the lists are
kept in the order of voting, and a node's favourite is its first accepted value, or else its first vote. That changes
once at most, so a liar gets two votes, and an honest leader shows everybody the same value. Sorted lists, as in Core,
cannot say which value came first. The bound of 256 is room for 128 leaders who all disagree; past that, progress is
likely but not promised.

**Round 1 ends as soon as it is lost**, that is, when the nodes that back other values leave no quorum for ours. The
next leader's value is fetched ahead of time too.

## The early ballot

Ballot 1 opens on a node's first nomination vote. In a good slot the statements that confirm the candidate also confirm
the ballot as prepared. At first, a node whose candidate came without that went to counter 2 at once, and the table is of
that rule. The next leader now names ballot 2, and an even split takes 770 ms ([`led-ballots.md`](led-ballots.md)).

Time until the last node externalizes, from `tests/network/delays.rs`: ten nodes that need seven, 110 ms for each
message, 220 ms to fetch a body, a first round of 600 ms and a first ballot of 1,000 ms.

| First leader | Early | Plain |
| --- | --- | --- |
| Honest | 550 ms, 5 statements a node | 770 ms, 7 statements |
| Dead | 1,150 ms | 1,370 ms |
| Splits the nodes evenly, or shows each another value | 1,100 ms | 1,100 ms |
| Worst of all 512 splits in two, then silent | 1,660 ms | 1,100 ms |

The guess was that no split would cost a ballot timeout. It was wrong. The liar can add its own vote to a group that is
one short of a quorum, so that ballot 1 is prepared, and then withhold its commit vote. That costs the first ballot
timeout plus six delays. A timeout takes no commit vote back, so a shorter first timeout should cost only extra
statements in slow slots. That has not been measured.

## Ballots

**A CONFIRM or EXTERNALIZE counts as a vote to commit its value at any counter.** In the published table it votes only
from its commit counter up. A liar can lift an honest node's accepted range to infinity and fall silent. The nodes that
are still preparing then lack that node's vote for ever. With the published reading put back, the model check finds such
a stall in seven steps, on three of four. The wider reading is harmless: once an intact node has accepted a value, no
other can win.

**An EXTERNALIZE counts as accepting commit at any counter**, and an accepted range may widen downward. That lets a
seal, which names no counter, stand in for one, mixed with statements of any age.

**A node that accepts a ballot as prepared before it has one opens ballot 1 on that value.** Core says nothing until it
has a candidate. Speaking at once lets a node that lacks the body help the others to confirm.

**While ballot 1 is winning, news of nomination waits for the next ballot statement.** It waits only while the ballot
timer runs, so it is never held for good. Ending nomination once a ballot is confirmed as prepared, as the draft does,
was rejected: a statement shows only two prepared ballots, so a node that missed the confirmation may need a candidate.

## Cost

`cargo bench -p trellis-scp` runs the rules after every statement, on 135 validators in 45 firms: 0.62 ms a slot with
the early ballot (675 statements) and 0.69 ms without (945), on a machine at a load of about 7 on 32 cores. Nodes are
grouped by what they say, and in a good slot they say about five different things.

## What testing found

`tests/network/chaos.rs` runs random networks with liars, partitions and restarts. It found one bug (fixed in `d1b43a0`).
A node that confirmed a rival below its own ballot dropped its high counter, so its new statement sorted before its last
and peers ignored it. The test is `confirming_a_rival_below_our_ballot_takes_nothing_back`. After the fix, 30,000 seeds
on each of seven graphs (`SCP_SEEDS=30000`) gave no fork, and no stall on the six whose honest nodes are intact.

The control, which must fork, at first did not. It does since the attack, on every graph, gained partitions and liars
that only echo each victim's own words.
