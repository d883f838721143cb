# Proving the ballots, and fuzzing one slot

**The problem.** The old ballots had a model check of four nodes, and 200,000 seeds of the simulator. Crashes alone could still halt them for good, which a rough fuzzer of one slot
showed within a minute. So the [certified ballots](certified-ballots.md) got three checks, each of which sees what the others cannot.

| Check | Sees | Cannot see |
| --- | --- | --- |
| The [proof](../proof) | Every size of network, and every order of events | Time, and whether the code does the same |
| The slot's fuzzer | The real rules, with timers and repair, at about 10,000 schedules a second on a core | The replica around them |
| The simulator's `Steps` oracle | Each statement of whole nodes, over all their lives | Rare schedules: it runs two seeds a second on a core |

## The proof

An inductive invariant checked by Z3 holds for any number of nodes and rounds, where a model checker stops at four or five. Ivy does the same, and its proof of SCP (Losa and Dodds, 2020) is the model for ours.
Plain Z3 needs one package, and the checker around it is under a hundred lines.

The first controls only showed that the invariant was no longer inductive. That is true of almost any change, harmless or not. Each control is now a run from the start that ends in a broken promise. All 31 are found in a few seconds.

## What the fuzzer found

None of these could fork, and the proof is blind to all: each is about a step that a node did *not* take, or took without end.

| Fault | Schedules | Mend |
| --- | --- | --- |
| Liars that block a node requested one distant round, and it left every round before that one. If it made a quorum with them, one call looped until memory ran out. The last round also overflowed. | within 5,000 | Join only requests for the next round. |
| Two firms that need each other fell far behind. A whole quorum's seals did not block them, so they never accepted. | 96 in 8 million | A quorum's word is as good as a certificate. |
| A node accepted on the word of a slice, closed the slot, and was the only link between the quorum that decided and the one that survived. It had no certificate to give. | 3 in 24 million | A slice is not enough. Blocking sets and quorums meet every quorum of the node. |

**One wedge is assumed away.** At first a node that had closed the slot could drop its certificate at any time, and keep only its own seal. That wedged 21 schedules in 300,000: with two of three, one node
is far behind, another dies, and the third cannot prove the slot alone. A real node keeps certificates for 32 slots, and the seals that it has heard in its log. The fuzzer now does the same, and
[The argument for progress](../docs/internals/progress.md) states the assumption. Accepting on the word of any firms beyond the margin would end it, but would let that many liars bind everyone.

**Since then,** 50 million schedules (seeds from 22000000) have run at `7c6d0fa` with no fork and no wedge. In 15 million of them a quorum still had to decide when the faults ended.
The aim was 100 million, which takes about 20 minutes on eight idle cores:

    cargo run --release -p trellis-scp --example fuzz -- 0..100000000

The simulator found one more fault, at seed 137. After an override of amnesia a node could know of its lock in a round and not of its request, and then made an ill-formed one.

## Planted bugs

How many of CI's 50,000 schedules failed, and how many of the simulator's first 24 seeds. A scenario of `crates/scp/tests/slot` also fails for each that has a figure for the fuzzer.

| Bug | Fuzzer | Simulator |
| --- | --- | --- |
| Rule 1: any valid value is justified | 42 | 19 |
| Rule 1: a certificate below the highest lock will do | 0, but 7 in 1.5 million | |
| Rule 1: prepare in a round that was left | 0 | 22 |
| Rule 1: the clock bars a value that a quorum prepared | 445 | |
| Rule 2: commit without a certificate | 21,709 | 22 |
| Rule 2: commit in a round that was left | 3,642 | 21 |
| Rule 3: accept on a prepare certificate | 32 | 22 |
| Rule 3: accept on any blocking set's word | 466 | |
| Rule 3: accept on the word of any firms beyond the margin | 15 | |
| Rule 4: externalize on accepting | 183 | 22 |
| Rule 5: report no lock | 8,543 | 20 |
| Rule 5: request two rounds ahead | 0 | 22 |
| A restart forgets the request | | 15 |
| A restart forgets the vote to prepare, the acceptance, or the certificates | 1,985, 156, 2,069 | |
| Signatures go unchecked into a certificate | 6 | |

A blank was not tried. The fuzzer also missed two more bugs, which scenarios catch: one seal standing for its signer's quorum, and making no request on entering a round.

**A wrong guess.** We took a clean first million schedules as good news, until the first planted bug in the table passed CI's share. A fork in the making needs a hidden commit certificate, a lying leader in a later round,
and then luck twice more. The fuzzer now loses the early rounds' votes to commit on purpose, and fails as soon as an honest node prepares a rival of a value that the liars could commit.

## The oracle

Recording statements as they were sent missed those that a node with no links signs, and that reach others later inside a certificate. It now reads the journal after each turn and each start.
A statement can still be replaced within one turn before it is sent. The count of signatures shows that, and the node then counts toward every quorum in those slots.

Statements are repeated by kind, so the order of sending says nothing. Their positions must rise in the order of *signing*, across slots and lives.
