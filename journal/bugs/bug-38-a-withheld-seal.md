# Bug 38: one withheld seal on a change of the map kept a new validator out

**Mended.** The rule of the first fix has since been replaced by that of [bug 92](bug-92-fewer-retired-keys-mislead.md), and [attestations](#the-last-fix-attestations) closed the last case.

**How it showed.** Of four firms that each need three, one lost its key and replaced it. A liar voted for that ledger and never sealed it. Two seals were all there
would ever be, so the new validator never got past the change, and the network halted once the liar stopped. No later node or client could have followed it either.

**The cause.** In a slot, a commit certificate and a few seals close a ledger. Every other reader demanded a quorum's seals.

**The first fix** was one rule, `Backed` in `crates/ledger/src/commit.rs`. A replay, a snapshot search, a restore, an archive's receipt, the gateway and the Rust wallet use it, and
the SDK and the outside check are held to its 18 vectors. [The protocol](../../docs/protocol.md#where-seals-are-missing) has the steps, and `proof/readers.py` the model of one slot.
Nodes gather the certificates of a change whose seals are too few, keep them in `commits-N`, and archive them.

| Option | |
| --- | --- |
| A certificate, and seals from more firms than the margin, as in a slot | Not built. A vote signs the value and not the header, so margin + 1 liars could pair true votes with any map. In a slot the node applies the value itself, and a reader does not. With `9 of 13` and a margin of 1, two firms could have forged history, where a fork takes five. |
| Those seals without a certificate | Not built. The survivors of a restart are honest, and a reader that was never given it would follow them. |
| The certificate of the last slot alone | Not built. An old quorum may have committed that slot, while survivors closed an earlier one of the same window. |
| **The seals of all that two quorums share, and a window of certificates** | Chosen at first. Whoever can forge that can fork the ledger anyway. It exists if the honest validators of the old map, living or lost, are a quorum, and those that voted also seal. It needs no margin, which a wallet does not know. |

**The tests.** `one_withheld_seal_does_not_keep_a_new_validator_out_for_good`, and beside it two in which clients and an emptied node follow the change while the liar never seals.
`missing_seals_are_made_up_for.rs` in `ledger`, `withheld_seals_stop_no_gateway.rs`, and `the_commits_of_a_change_outlast_…` in `store`. The simulator now demands progress past such a change wherever a running node keeps its commits.
`withheld_seals_with_real_processes.rs` has real nodes serve commits, and restores from an archive that needs them.

**A hole in the first fix.** A node looked for its own commits only while it held none, and saved whatever it held. So a liar that sent every node one true commit, unasked, left each with only that one,
and the change had no proof again. A node now takes a peer's commits only after it has read its own and asked. `a_commit_that_nobody_asked_for_…` kept 1 of 12 before. The simulator's hoarder had hidden this by
serving its own commits, and now withholds those too.

**A second hole.** The survivors of an installed restart counted as one of the two quorums. `proof/readers.py` assumes that any two share an honest node, and after an unproved restart they need not.
Where every old quorum needs one firm, that firm alone could then give a false map to any reader that had the restart. Both quorums must now be the map's own.
`an_unproved_restart_lets_no_single_firm_vouch_for_a_map` failed before. The SDK has the same change, but no test of it. A survivor that withholds its seal on a restart is now made up for only if the others are all that two old quorums share.

**A third hole.** A firm that needed five of six went on replaying ledgers while two of those were down, since the other four are all that two of its quorums share. The ledgers were true, but
a node must wait for its chosen peers. The lab's `trust_edits_under_load` caught it. A replay now also needs the sealers and the last voters together to satisfy the node's own set, and the simulator
demands progress past a change only then. `a_firm_waits_for_its_partners_though_commits_prove_what_the_others_close` failed before.

**The mend of the third hole stranded a firm** whose set was not satisfied by those who took part in a change, if a withheld seal also left that change without a quorum's. A partner's new key
counted for nothing, since `later_keys.rs` wanted a quorum's seals. It now takes a quorum's commit too, and counts the voters, the sealers and the successors together toward the firm's set.
`a_withheld_seal_does_not_keep_a_firm_from_its_partners_new_key` was expected to fail, and now passes. The simulator demands progress in that case too.

**The other points that were left,** now that one certificate proves a change by itself:

- The certificates of the window's earlier slots are no longer needed, so it does not matter who held them.
- A firm that every quorum needs gains nothing by withholding its seal on its own expulsion, since its vote proves that. The vector "a commit needs no seal beside it" shows the readers' side.
- A node outside the map that meets thousands of ledgers without a quorum's seals goes by any later certificate, so peers may have pruned the others: see [bug 46](bug-46-a-needed-node-with-amnesia.md).
  `nor_does_it_where_thousands_of_ledgers_before_the_change_lack_that_seal_too` has 4,200 of them.
- The two quorums are still found greedily, but only for a reader that is no node, and whose own set neither the voters, the sealers nor its own firm's seals satisfy. If the search misses, that reader waits for its own firm's seal.

**The cost.** Two new messages, and `commits` in `MapChange`, so old and new nodes cannot link. Such a change takes some kilobytes more, for good.

The greedy search breaks no promise. It can only make a reader wait, and only one whose own firm has not yet sealed the change.

## The last case

The proof of such a change was its commit certificate, so some honest node that lasts had to get that. But a node can also close a slot on its peers' acceptances. Say that seven firms each need five, two lie, and one replaces a lost key.
The liars give their votes to commit to one honest validator alone, whose own copy of the certificate does not get through. The other three are convinced by those three's acceptances, and close the ledger. They ask for the certificate at once.
If that validator is lost for good just then, the change has four seals and no certificate, and no new node or wallet gets past it until a liar gives its seal.

`a_change_stays_provable_though_the_one_honest_holder_of_its_certificate_is_lost_at_once` failed at each of twelve seeds. Its control, in which the holder lasts a minute longer, passed at each.

| Idea that was not built | |
| --- | --- |
| Send the certificate ahead of the acceptance | It makes the case rarer, but the certificate can still be lost |
| Take a quorum's acceptances as a proof too | They sign the same value, and every node that closed on them has them. But a node accepts on a blocking set's word without looking at the value, so fewer keys than a quorum's could forge a map, as in bug 92 |

## A change of rule 3 that was undone

For a value that may change the map, a validator waited for the certificate, and took its peers' word only once more firms than the margin had sealed it. The first honest node to close then had a quorum
whose honest members all held the certificate. That made the test above pass. Three forms were built, and the first two failed in the slot's fuzzer.

| Form | |
| --- | --- |
| Never take a peer's word for a change | It wedged 26 of 20,000 schedules, since peers that closed the slot long ago have no certificate. |
| Take it only once an honest node has sealed | It wedged 36 of a million schedules that the old rule finished. The survivors of a half installed restart had a certificate that the others do not take. |
| The same, but a peer that has sent such a certificate counts like a sealer | It passed a million schedules, and 600 drawn runs of the simulator. But it left this bug open during a half installed restart, and a reader who did not write it found the halt below. |

Relays pass acceptances on, but give only the certificates that they hold themselves. Say that four firms each need three, one lies, and an honest validator reaches the other two only through its watcher.
It misses the round of a change. The liar gives its vote to commit to those two alone, so they hold the certificate and vote no more. It then gives the watcher an acceptance with a bad signature, and falls silent.
The watcher closes the ledger without the certificate, and cannot pass that acceptance on. The two holders need the third validator's acceptance, and that validator waits for a certificate that nobody will carry to it.

So one liar halted an honest quorum that could talk, with no node lost. That is worse than this bug, which needs two liars and the loss of a node at one instant. `relays_carry_a_change.rs` has the case.
With the rule, three of its eight seeds closed nothing in ten minutes. Without it, all eight go on within seconds.

The fuzzer missed this because its repair hands every certificate straight to every node. The models could not see it, since none says that a message arrives.
Another attempt must first make relays fetch certificates for those whom they serve, even in slots that they have closed. All nodes must run that before any of them waits.

## The last fix: attestations

A validator that has accepted a value which changes the map works the header out, and signs a new statement, `Attest`. A node closes that ledger only once it holds the commit certificate, or attestations and seals
that together make a quorum, and it writes them to `commits-N` as it closes. Acceptances go out as before, so the halt above cannot come back. The code is `replica/src/consensus/attestations.rs`.

| Option | |
| --- | --- |
| Check the header before accepting on peers' word, and keep the acceptances | The plan at first, and not built. A reader cannot tell which slots may change the map, so liars would pick one that cannot, and the check would be needed in every slot. A node would then need the body and an old header before it accepts, which puts the progress of every ledger at risk. |
| Hold back only the closing, until the certificate comes | Not built. It needs no new statement, but nodes wait for a certificate again, and those without a half installed restart never take the survivors'. |
| **A second statement, and only the closing waits** | Chosen. Ordinary slots are untouched. |

Attestations count together with seals. A peer that closed the slot long ago has only its seal to give, so without that a laggard could depend on a certificate again. A `Commit` with round 0 holds attestations, so no stored format changed.

**A second way in.** A node also replays a change on a quorum's seals, and a peer's link vouched for its own. So a liar's bad signature could leave a replaying node without a proof. A seal on a later ledger that names another map is now verified as it arrives.

**What it replaced.** A node used to dig its certificate out of the log some time after a change, if the seals were still too few. Only a node that has replayed the ledger now has anything to gather. The simulator excused a network in which no running node
kept a proof. It now fails any run in which an honest node closes a change without one on its disk.

**The tests.** The test above passes. `bad_signatures_make_nobody_close_a_change_that_it_cannot_prove` fails if attestations or seals go unverified, and `a_value_that_was_accepted_on_a_liars_word_is_attested_only_if_its_header_is_true` if the header goes unchecked.
`proof/readers.py` has the new steps with four controls, and six new vectors hold the SDK and the outside check to the rule.

**The cost.** In the slot of a change, each validator signs one more statement, applies the ledger to a copy of its state once more, and verifies its peers' attestations and seals. Every node keeps about 100 bytes for each voter of every change, for good. None of this was timed.

**A third way in.** Where a proof rests on seals beside attestations, those seals followed the ledger in the log, in the same sync. A power cut in the middle of that write could keep the ledger without them.
`a_power_cut_in_mid_write_never_keeps_a_change_without_the_seals_that_prove_it` showed it at the second of its 60 cuts. Putting the seals first in the same write would not do, since a disk may keep any part of one.
So a node that closes a change without the certificate now syncs the seals, and its own, before it appends the ledger. That is one more sync on the replica's thread, in that case alone.

**What is left.** A node that *replays* a change still writes the seals after the ledger. Its peers had them a moment before, and it asks them again after a power cut.
A node that lacks the certificate can no longer close a change on the acceptance of a peer that was lost before it attested. No honest quorum is left in that case, and closing is what made this bug.

## An attempt to break the last fix

A reader who did not write it found [bug 159](bug-159-a-rival-seal-hid-a-proof.md) with a scenario. The rest was reading, and found no fork, no forged proof and no halt by one liar.

| Tried | Why it holds |
| --- | --- |
| A commit of round 0 with no votes, or with liars' alone | Its signers and the verified sealers must still hold a quorum, in the Rust, SDK and Go readers alike |
| True attestations beside a false header | All three readers demand that the value names that header. The tag keeps a vote of another kind from passing for one |
| Attestations of a value that names an earlier header | No honest node signs those, so the quorum's honest member is a sealer of the header itself |
| A liar attests different values to different nodes | Only its own attestation is lost, and an honest quorum needs none of it |
| An honest node that is reached only through a watcher | Acceptances still go out at once, and attestations and seals are relayed like them |
| A thinner commit, sent unasked to replace a stored one | It must prove the change together with seals that the node has verified |

The power cut is as described above. It loses the proof only if it strikes every honest node that closed on such seals, in that one write. It was not staged.
