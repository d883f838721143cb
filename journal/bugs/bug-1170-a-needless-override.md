# Bug 1170: a cut or one liar made a node advise an override that it did not need

**Who found it.** A reading of the mend of [bug 110](bug-110-a-claim-kept-back-the-advice.md). Both cases were then staged in the simulator.

**How it showed.** A wiped validator in a sound network named a slot to override. An operator who obeyed would have spent a margin for nothing.

**The cause.** One peer's false headers started the 40 s after which claims of later ledgers are no longer believed. And a node that was cut off while it had only one link saw too few such claims to wait for them at all.

**The fix.** The 40 s begin only once the peers that have sent headers cannot all be liars, or those that have not could be. They begin anew while the node hears no slice. A node also advises nothing on a peer's claim until it has been in touch for 5 s.

**What it costs, and what is left.** Such advice can come 5 s later. A node that reaches only a few peers for longer than that still names a slot, as it must if the others are gone.

**The test.** `one_liars_false_headers_bring_on_no_override` and `a_node_that_is_cut_off_while_it_catches_up_names_no_override`, in `sim`.
