# Bug 38: one withheld seal on a change of the map kept a new validator out

**Mended, but for [one case](#what-is-still-open).** The rule of the first fix has since been replaced by that of [bug 92](bug-92-fewer-retired-keys-mislead.md), and the last parts of this page say how things stand.

**How it showed.** Of four firms that each need three, one lost its key and replaced it. A liar voted for that ledger and never sealed it. Two seals were all there
would ever be, so the new validator never got past the change, and the network halted once the liar stopped. No later node or client could have followed it either.

**The cause.** In a slot, a commit certificate and a few seals close a ledger. Every other reader demanded a quorum's seals.

**The first fix** was one rule, `Backed` in `crates/ledger/src/commit.rs`. A replay, a snapshot search, a restore, an archive's receipt, the gateway and the Rust wallet use it, and
the SDK and the outside check are held to its 18 vectors. [The protocol](../docs/protocol.md#where-seals-are-missing) has the steps, and `proof/readers.py` the model of one slot.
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

## The one honest holder

The proof of such a change is its commit certificate, so some honest node that lasts must get that. But a node could also close a slot on its peers' acceptances. Say that seven firms each need five, two lie, and one replaces a lost key.
The liars give their votes to commit to one honest validator alone, whose own copy of the certificate does not get through. The other three were convinced by those three's acceptances, and closed the ledger.
If that validator was lost for good just then, the change had four seals and no certificate, and no new node or wallet got past it until a liar gave its seal.

**The fix** is in rule 3. For a value that may change the map, acceptances convince a validator only once more firms than the margin have sealed it. Until then it waits for the certificate, and goes on voting.
So the first honest node to close has a quorum whose honest members have all stored the certificate. `proof/holders.py` has the model, whose first control is this bug. The rule only delays an acceptance, so it can fork nothing.
No message or file has changed. A value counts as a possible change until its proposal shows that it names an ordinary outcome, and the node fetches that proposal meanwhile.

| Option | |
| --- | --- |
| Send the certificate ahead of the acceptance | Not built. It makes the case rarer, but the certificate can still be lost. |
| Take a quorum's acceptances as a proof too | Not built. A node accepts on the word of a blocking set without looking at the value, so fewer keys than a quorum's could forge a map, as in bug 92. And a liar can get a slot closed by a pledge or a bad signature, which no reader can check. |
| Never take a peer's word for a change | Built. It wedged 26 of the fuzzer's 20,000 schedules, since peers that closed the slot long ago have no certificate. |
| Take it only once an honest node has sealed | Built. It wedged 36 of a million schedules that the old rule finished, in a trial that also healed quorums with a half installed restart. Their survivors had a certificate that the others do not take. |
| **The same, but a peer that has sent such a certificate counts like a sealer** | Chosen. Within the margin, none of that million wedged for this rule. Beyond it, 17 did. In those of them that we read, liars were too many and a restart was half installed. |

**The tests.** `a_change_stays_provable_though_the_one_honest_holder_of_its_certificate_is_lost_at_once` was expected to fail, and now passes, since a liar gives the others the certificate that they wait for.
In `it_does_if_that_holder_is_lost_as_the_others_close_…` no liar need help. `its_proof_is_kept.rs` shows the same for the ledger of a restart. The slot's fuzzer has 20,000 more schedules in which every value is a change,
and demands both progress and those holders. All of these fail without the rule, the fuzzer in 346 schedules. A million of its schedules passed with it.

**The cost.** In the slot of a change, a validator that lacks a vote to commit waits for the seals, or for a holder's timer. That was not measured. And if the only honest holder is lost while liars keep the certificate, the others no longer close the ledger.
They must vote again, which takes a quorum, or a restart. That is where they always were if its acceptance was lost too, and no honest quorum is left in such a network.

## What is still open

While a restart is half installed, a node without its file takes the word of survivors whose certificate it cannot take. If just one of those is honest, and is lost for good at once, and the liars withhold seals that a quorum needs, the change again has no proof.
`no_change_closes_with_one_honest_holder_of_its_certificate_while_a_restart_is_half_installed` is expected to fail. It shows the node closing the slot, and not the whole story.
The table's fourth row closes this case, and was undone because its halt needs neither a lost node nor a withheld seal.
