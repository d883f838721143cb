# An adversarial review

Someone who had written none of it read `ed25519`, `scp`, `ledger`, `replica`, `store` and `node` line by line, asking first for
wrong answers and lost data, and then what a stranger, a client and one lying firm can do. `quorum`, `client`, `cli` and the
console's scripts were not read. It was reading and the simulator: no attack was run on real processes or at full size.
[SECURITY.md](../../SECURITY.md) has the outcome for operators.

## Safety

No way was found to a fork, a wrong final answer, the loss of synced data, or a panic. What was checked:

- **The wide signature check.** A product's limbs stay below 2^61, and so below the 2048 p that a subtraction adds. Decoding
  takes what ZIP-215 takes: y of p or more, and x of zero with the sign set. A large `s` fails the group. Digits cannot carry
  out of the top. Weights have 128 bits and hang on every byte of every claim, and the factor of 8 removes what reducing
  `z k` does to a key of mixed order.
- **SCP's departures.** All of them widen what counts as a vote or an acceptance of the *same* value. None lets a node accept
  commit for a second one.
- **Durability.** Effects leave only at the end of a turn, after the log and then the journal are synced.
- **The fence**, also when the map changes and changes back. **Catching up**, also when a node counts its own seal.
- **Final answers**, at the edges of the memory of ids, after damage, and through the indexes.

One gap touched safety. A testimony was paid for in two steps: the message, and then the check of the statement that it shows.
With the witness's credit nearly spent, its height could count while the proof of an old disk went unread. A liar could arrange
that, by the first finding below. The message's cost now covers both (`703ba95`). `spent_credit_hides_no_old_disk` reaches that narrow window.

## What a lying firm could do, and no longer can

The liars in the simulator each act alone, and against the protocol. These attacks use a firm's several nodes together, and turn
the *defences* against honest nodes. Each test failed before its fix. They are in `liars_cannot_spend_what_others_need` and
`members_cannot_hog_links`.

| Attack | Seen in the test | Fix |
| --- | --- | --- |
| Have A pass testimonies or questions on to B, until A's credit with B is spent and B drops A's batches and proposals | B had to fetch A's batches | What is sent for others is paid from spare credit only (`703ba95`) |
| List 8,192 batches in a proposal. Listed batches passed every budget: up to 2 GiB to store and check | 59 of 60 taken, at a ceiling of 5 | Stop once those in hand break a rule (`085a46b`) |
| Send a batch to all but the leader, who is then benched for leaving it out. Repeat until only liars lead | An honest leader benched | The firms with most left out do not count, and at most half are ever benched (`3846974`) |
| Lead, leave everyone out, and pad the ledger so as not to be benched | Not benched | The leader's own firm does not count (`3846974`) |
| Fill manifests and pools with empty batches | A manifest of 1,007 | A batch counts as 4 KiB at least (`8e525a4`) |
| Send bad signatures, which cost most to check, ahead of what a ledger needs | Lane not kept out | The lane is passed over, and only spot-checked (`caa489e`): for 2 ledgers, then 17, then 77 (`b611e3f`) |
| Change keys over and over. The vote journal kept a statement of each, and past its file's size is written whole for every vote | Old keys kept | Retired keys are dropped (`9096eae`) |
| Send 512 KiB messages on the votes' channel, 2,000 a second | 6 MiB in 19 ms | Links are paced by bytes too (`c425c3e`) |
| Link again and again, for fresh credit and a copy of the peer's lane each time | 100 links of 100 | One a second (`c425c3e`) |
| Claim another node's address, so that nobody dials it | Never dialled | An address that two claim stands for neither (`c425c3e`) |

A client with a token could hold all the room for requests, uploads or replies; it now gets half (`47ec362`;
`one_client_cannot_use_up_the_room_for_uploads` tests one of the three).

Fixed on reading alone, with no test: clients who asked for receipts could spend their node's credit with every peer (`703ba95`);
a liar could have old seals logged again and again, and push out those that a catch-up waited for (`829b890`); and history was
served in order of asking, so that a firm's 128 requests went ahead of an honest node's one.

**One fix exposed a bug.** With a leader no longer benched on one firm's word, seed 465 failed to make progress. A validator had no
link with the node that kept winning, and relays began only in an overdue slot, so its payments were never confirmed. Benching had
hidden that. A lane whose batches keep missing ledgers now asks for relays (`0e33960`;
`a_lane_reaches_a_leader_that_it_has_no_link_with_though_no_slot_is_overdue`). After all the fixes, seeds 2000 to 3499 passed.

## What is left, and why

- **Batches sent to the leader alone** could take 13 s of a gigabit link in every slot. They now cost two rounds
  ([`led-ballots.md`](../led-ballots.md)). Strikes do not stop them: they fade in a ledger or two, and a liar that drops its other links
  gets none. Long sentences would also fall on honest lanes after a partition or an overload.
- **Junk within a firm's share**, and batches that no ledger takes, stay in the log. Without fees only the charter bounds them.
- **Sentences go by key, and one good turn ends them.** That pardon is what brings nodes' views of the leaders back together.
- **A peer that claims to be ahead is asked for bodies**, and each wasted request costs 400 ms or more.
- **Old seals are read on the replica's thread**, up to 100 times a second for each peer. On a cold, slow disk that delays votes.
- **Statements that come straight from their signer are not verified**, so a liar that signs badly leaves no evidence.
- **Two liars can guard each other** from expulsion, if each one's quorum set needs the other for its margin.
- **The API's four workers and its queue of payments** are first come, first served.
- **After a failed sync**, a restart without a reboot may read pages that never reached the disk. The journal is written afresh at
  each start. A ledger in such pages would later be found damaged and fetched again, but it was counted as durable meanwhile.

## A second reading: replaced tests and a rule

By someone who wrote none of these, at `fc3bfd9`, and by reading only. Each replaced test was asked whether it is as strict as the
old one, or whether the old one was wrong.

- **`a_minority_stalls_while_the_rest_go_on` (`a9dc53f`): the old one was wrong, and the new is as strict.** Cut-off nodes may hand
  each other a ledger that was agreed before the cut. The slack after the cut is now 1.5 s, by time of proposal, where it was 2 s, by
  time of serving. A control shows that the majority fails the same bound.
- **`drawn_runs_hold` (`5038c46`): stricter on progress than the test just before it.** It keeps every seed and the floor of four
  fifths, and adds three demands. The first floor, nine tenths, was lowered in `2ccf6ea` and has not come back; the true share is
  89%, so it could not hold.
- **The oracle for old disks (`72a0112`): the old one was wrong.** A current disk with that fence would be shown the same statement,
  so no node could tell the two apart. The excuse still covers only rolled-back statements, and no disk that is in amnesia.
- **The lane tests (`5043410`): as strict, about a milder rule.** `b611e3f` cut the first ban from 64 ledgers to 2 on purpose. The
  tests now demand exact lengths, where they allowed a window. They run without other payments, and the liar's batches hold one
  payment. A batch of more than 64 escapes the spot check, so that liar is let back in, and only the growing bans hold it. No test
  did that; `a_lane_whose_bad_batches_are_too_long_to_spot_check_is_out_for_longer_each_time` now does. The rule stays: silence would
  get that liar back in just as soon.
- **The control for forged history (`5043410`): stricter.** The old one required a belief that `00f03fe` removed as unsafe. The
  refusal that it tested is kept, two are added, and a true ledger can no longer pass for the forged one.

It found two others less strict. Both were restored, and are judged [below](#tests-that-were-changed).

**A statement more than 8 slots past the tip is taken for a forgery (`b78289f`). That can let an honest node contradict itself, in one
narrow case.** After amnesia it is sound, since the height comes from a quorum without the node. But a node that does not yet know
that its disk is old may count its own stale height, after 1.5 s or 6 s. If the rest of that quorum is behind or lies, it serves from
the old tip. A slower witness then shows it a true statement from 9 or more slots on, and it ignores that, where it used to fall silent.
It takes two quorums whose only honest shared member is this node, and the node might have voted before that witness spoke anyway. Still,
`docs/safety.md` promises that such a witness exposes the disk. The cure is to ignore a far statement only when the height did not rest
on the node's own word. (`e067a1e` closes it another way: the reach now grows by every slot that could have closed
since the node's tip did. `far_statements_are_judged` tests that.)

## The arithmetic in doubles

By someone who wrote none of it, at `c5b9972`: the AVX2 field, the products modulo the order, the prefetch and the `unsafe`.
**No input was found on which a group's verdict differs from ed25519-zebra's, and no arithmetic had to change.**

**Bounds**, derived again in whole numbers, with U = 2^50. Every operation takes any `Field` (limbs within U + 256) and returns one.
A `Loose` can only be added or subtracted, and is then carried. So the bounds hold for every sequence that compiles.

| At worst | Product | Square | Limit |
| --- | --- | --- | --- |
| One side of a column | 3 U² | 3 U² | 4 U², where the spacing of doubles changes |
| A limb before folding | 7 U | 5 U | 8 U, to be exact |
| `low + 19 high`, which is rounded | 124.5 U | 86.5 U | 128 U, to be off by 8 at most |
| `19 high - excess` | 6.5 U | 6 U | 8 U |
| A limb of the result | U + 103 | U + 141 | U + 256 |

- **Zero and sign.** A number is within about 2^254 of zero, so 0 is the only multiple of p, and its top limb outweighs the rest. Both
  tests compare values and not sign bits, so -0 is 0.
- **The compiler** may not fuse or reorder these steps. The only plain product is by 2^51, so fusing would change nothing. The tests also
  pass at `opt-level=1` with overflow checks, and with `target-cpu=native` and fusing forced on.
- **The processor's mode.** In each of the three other rounding modes, all of some 8,000 groups failed, the good and the bad. That costs
  time only. Flushing tiny numbers to zero changed nothing, and with traps on for all but inexact results, none fired.
- **Multipliers.** The division's guess is at most one too high, and a weight times a challenge fits 640 bits. Weights take 2^128
  values. They are a hash of every byte of the group, so each try at a forgery has one chance in 2^128.
- **`unsafe`** is one call, after the processor is asked for the very features that the code is built with. A prefetch cannot fault.

**"A slip can only fail a group" was too strong.** It holds for NaN, which equals nothing, and for the all-zero point, whose Z is asked for.
But a wrong sign in decoding gives a proper point, and would pass a signature made for its negative. That rests on the bounds above.

**Against the library,** once, on both instruction sets: 559,401 groups of 1 to 3,072, with 16 million signatures from a changing pool.
It had keys and nonces of small and mixed order, in all their encodings. In 292,977 groups one claim was bad: a sign flipped before
signing, limbs at their edges, `s` negated, damaged or too large. No verdict differed. The field's and the curve's tests also passed
with fifty times their rounds.

**The gap was in the tests.** Of six faults put in on purpose, four passed them all: Z not asked for, NaN equal to zero, and weights
that ignore the digest or `s`. The last lets anyone forge. `curve_tests` and `weights_tests` now catch all six.

On a processor without these instructions, the tests still pass without running that code. All of this ran on one Xeon.

## A third reading: coming back, rationing and the benches

By someone who wrote none of `9446f3d..c1d0dfb`, without `ed25519` and the led ballots. It was reading and the simulator.
**No way was found to a fork, a wrong answer or a vote against oneself.**

- **Seals and testimony of watchers and retired keys.** A node seals only headers of its own chain, and a seal counts only for a
  validator of that ledger's map. A watcher that lost its disk has amnesia like any node, and so gives no height.
- **Lockstep.** A run is linked by hash to the tip and lies under one map, so a seal on its last header says no more than seals on each
  would. Every slot still needs its quorum, and every body is checked.
- **Dropping a far statement.** The fence after an empty disk rests on heights, and on no statement. For an old disk, a witness that
  drops a true one is one that never heard it. With ledgers back to back that takes no slow clock: a close time may be a second ahead.
- **The verified seals** are kept by sequence, and both routes check them against the same header and map. **A key that has left** is no
  member during its five seconds. **A second handoff** is known by its id. **The order of leaders** holds every validator once.

Four things cost time. Each test failed before its fix.

| What | Seen in the test | Now |
| --- | --- | --- |
| One firm dumps its budget just after a close. That began a rush, whose first rations went by the pool, where the others had nothing yet | 71 of another firm's payments refused | A lane's use is at least what the last ledger took from it |
| A node waited for three quarters of its *peers* to finish a ledger, which among four is all of them | With one slow, 592 of 1,200 refused | It counts itself: 288 |
| A proposal on another parent counted as a second proposal, though peers refuse it as proof. An honest key may have signed it on another network | Benched by those who were shown it | It does not count |
| A leader was benched for a slot that had no quorum | Benched after a partition | Nobody is, once a slot has taken 4 s |

**Left as it is.**

- **One liar can hold fast ledgers to one a second,** while firms that it claims to need are down. It has only to report a new ledger
  every few seconds. With a margin of 1 and one such firm, 100 ledgers a second became 1 for as long as it did; without the lie, for 10 s.
  A node cannot tell that from [an honest firm that waits for one out of sight](../lockstep.md#those-ahead-make-way).
- **The heap of one firm still begins a rush,** in which others may grow by only a quarter from ledger to ledger.
- **The slot after a long partition** can bench live leaders: 3 of 6 seeds did. It costs them turns, and the network little.
- **Proof of two proposals that comes just as it expires** reaches some benches only. Any window has such an edge, and a liar can already
  split the order for its own turns by telling half that it cannot lead.
- **Far statements from a set that blocks a node** make it think itself left behind, so it does not drop them. If one came by a relay,
  that lasts until it restarts.

### Tests that were changed

| | Verdict |
| --- | --- |
| The outside check's flood | **Restored.** It comes before the losses of quorum and power again, with every kind of fault kept. |
| `drawn_runs_hold` | **Restored.** Every rare path must show in 240 seeds, and its other demands are unchanged. `scripts/test sim` still runs the seeds from 240 on. |
| The oracle of progress | **Stricter.** "Free to vote" now also means at most six round trips behind, and whether ledgers outrun the links goes by true time. |
| The oracle of durability | **Stricter.** A voter that seals must have journaled its acceptance. |
| The oracle of maps | **As strict.** It finds a firm by name, since an expulsion renumbers them, and owes a newcomer its margin. |
| The simulator's memo of signatures | **As strict.** It holds only claims that passed, by all their bytes. |
| The simulator's draws | **As strict.** Two more liars, and fewer led rounds in some runs. No limit on time or messages was changed. |
| `who_flooded_and_were_mended_vote_again` | **As strict, with its twin.** Faults, times and the demand for confirmations are the same. It now checks that peers drop the forgery, and no longer that the owner was shown it. `far_statements_are_judged` forces that case. |
| Membership changes on five of seven | **Was weaker than it had to be.** Of the 30 cases with a lost memory, 17 pass on four of five, and 16 now run there too. In the rest the edit uses the whole margin: 7 stalled, the simulator declined 6, and none broke safety. |
| `rations_are_fair_and_fit` | **Stricter:** an eighth of an equal share, not a twelfth, and five ledgers, not seven. |
| `workloads/overload.toml` | **Stricter.** The rush and its floor are the same. Every payment must now confirm, no firm may starve, and the bound of 5 s holds from 10 s after the rush, not from 40 s. It ends 10 s sooner. |
| The load's retries | **The same bytes, at the same times, to the same nodes, timed from when they were due.** But it now says which are retries, which the workload format does not ask of a client. The bound on the backlog rests on that courtesy. With `--cores` it also keeps off the nodes' cores, so such figures do not compare with older ones. |

## A second reading: cuts, rationing and catching up

Someone who wrote none of `c25ccfd..daa6292` read it, and proved four defects with tests. None gave a wrong final answer.

- A node went on refusing after a cut had healed, since the late answers lengthened its roll call (`e85eb43`).
- One late turn stopped its probing for 10 s (`e85eb43`).
- With ledgers under a second, and a quarter of the validators a step behind, a rush never ended (`57f5ce5`).
- A peer that answered just in time was asked for 40 short runs of history out of 40, since any warm peer went before every untried one (`52dcbd1`).
