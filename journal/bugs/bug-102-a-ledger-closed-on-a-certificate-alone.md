# Bug 102: under an override, a node closed a ledger without its own quorum's acceptance

**Mended.** The fix of [bug 42](bug-42-an-override-that-nobody-named.md) had caused it.

**How it showed.** In simulator seed 61005660, the one failure in 10,000 fresh seeds, a node with amnesia at ledger 20 advised an override from slot 21,342. With that override it closed ledger 22, which no node had closed,
and which no quorum of its own had accepted.

**The cause.** The slot that a node names goes by the highest ledger that any peer claims, and that run has a liar. Below the named slot, the node closed a slot on any quorum's commit certificate.
Within the safety margin that is no fork, but it rested on the certificate, and not on the node's own quorum.

**The fix.** The certificate alone closes nothing. Below the named slot there are now two ways on.

- The node *signs an acceptance* of the certified value, and rule 4 closes the slot as ever. So four wiped firms and the one that holds a ledger agree on it again. SCP needs no new rule, since a node
  that holds a commit certificate signs nothing else. `no_wedge.py` has that step, and shows that it is the only value that the node can have accepted before. The statement's serial begins at 2^31, so that it does not share
  a position with a forgotten one, which would be evidence against the node.
- Its quorum under that map may be gone for good. Then it takes the certificate together with the seals of more firms than the margin, among those that it relies on. One of them is honest, and has closed the slot.

**The first attempt** stalled two scenarios of `blackouts_end`, and the seed. Validators that had kept their disks would not sign before a quorum had given them a height, which nodes with amnesia cannot give, and those now waited
for their acceptance. So a node with a whole journal also accepts a certified value once a quorum of its own has responded at all, and six seconds have passed. And two holders that had stopped at different ledgers had no header with both
their seals, so a seal on any header of the run now counts.

**The fix caused one more bug.** Any response counted toward that quorum, even one that said only that its node had lost its disk. Such a node can expose nobody. So a machine that had been put back, with its vote mark,
signed an acceptance six seconds after its start, where it used to wait for its one witness. No override was needed for that. The value was the right one, but the statement took a position that the node might have used before, which
can convict it, or hide the forgotten statement. Now a responder that gives no height counts only once it has accepted or sealed the certified value. Those that wait under an override have. The test is
`an_old_machine_accepts_nothing_on_the_response_of_a_peer_that_has_merely_lost_its_disk`, in which the node signed before. We saw no evidence against it there, and found no fork by it.

**That mend caused a halt,** in seeds 1001 and 1322 of the usual campaign, and in 64000100. A node's slots were not shown the peers' statements from its journal until it could sign in them, and the same statements were no news when they came again.
So it never counted an acceptance that it had heard before its start, and never said its own again. They are now shown at the start. `a_validator_that_had_accepted_a_value_says_so_again_…` plays those seeds, and failed before. It also plays 64006622, which stalled in the same way, and 64010195, which looked alike and was not traced.

**What was turned down,** both by reasoning.

- *The seal of one validator that the node relies on.* The liar can be that validator. The directed test has it so.
- *Letting no outsider's claim set the named slot.* An outsider may really be the last to hold a ledger. The node would then name a slot that is closed, vote in it, and could undo its payments. A slot that is too late
  is the safe mistake, and now costs at most a second override. So a liar can still make a node name a far slot.

**The tests.** `an_override_from_a_far_slot_closes_no_ledger_on_a_certificate_and_a_liars_seal` stages it at four seeds, and failed before with the `Quorum` oracle. `a_node_under_an_override_is_not_the_first_to_close_a_ledger_without_its_quorum` is the seed.
Seed 62020730 showed the same bug, with an override from slot 4,962, and passes now.

**The cost.** Availability. Wiped nodes get past such ledgers only once a quorum of them has its override, and not one by one. A node whose quorum under an old map is gone, and which finds the seals of no more firms than the margin, now stays
behind that ledger. It cannot tell that case from the attack. No format changed.

**A reader of the mend of that halt** found no fault, by reading alone. The slots cannot sign when they are shown the journal's statements, and take them as unverified, just as `restart_scp` has them do.
A node's own statements are left out, and a validator that does not vote still needs seals to close the slot.
