# Bug 2: an old override cancelled the fence of a later loss

**How it showed.** `override_amnesia_from` stayed in `node.toml`, or in its backup. At a later loss it fired again as the node's replay
passed that slot, and the node then voted where it had just forgotten its votes. One liar forked the ledger.

**The cause.** The node asked only whether the setting named its next slot. Nothing tied it to a loss.

**The fix.** Every `Amnesia` entry drops what the journal knows of overrides. In its next turn the node notes the setting that is then in
place as stale, and does so again when it has used one (`recovery/overriding.rs`). A folder that is put back counts as a new loss, by the
vote mark or by a peer's word. If a second loss stalls in the very slot that the stale setting names, the node advises the slot before, which
then stands for it. `proof/override.py` has the model, with three controls.

We did not give each loss a random code for the operator to copy. It would change the setting and the API, and the operator must at times
work out a slot by hand. What it would add is one case: a stale `node.toml` that is put back only *after* the node's first start. That counts
as a new setting. It is void as soon as a peer shows a statement from two windows after its slot, which happens before the node may vote
(`an_old_override_that_comes_back_after_the_first_start_…`).

**The tests.** In `forgotten_votes_fork_nothing`, the three `…old_override…` tests of the review failed before and pass now. New are
`…from_a_machine_that_was_put_back` and `a_second_loss_in_the_same_stall_takes_a_second_override`. Two scenarios gave the override before
the node had found its loss, and now give it afterwards: `the_slot_after_the_intact_nodes_last_ledger_…` and
`a_slot_closes_though_all_but_the_early_voter_…`.

**The cost.** An override cannot be set ahead of a loss: the node must first start once. The journal has a new kind of entry, written only
after a loss. Version 0.1.0 cannot read a journal that has it, and then starts with amnesia.
