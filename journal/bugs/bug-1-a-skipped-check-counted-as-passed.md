# Bug 1: a check that was skipped counted as passed

**How it showed.** Whoever held the key of any node of a firm, even a watcher's, could hand that firm's validators a theft that was a few
milliseconds too early, or whose input did not exist yet. Those validators applied it, told clients `confirmed`, and forked from everyone else.

**The cause.** A validator takes such a payment on from a colleague, which may have a ledger that it lacks. Both verdicts come before the check
of owners and sums. The lane then marked every payment of its own batch as funded, so apply did not make that check either.

**The fix.** The fields of `Checked` are private now. Only `check_payments` can say that a payment is signed, and only `Checked::check_funding` that
it is funded. A pending payment carries its own record into its batch, so one that was taken on early is checked at apply, as at every other node.
Tests and the simulator may assume a signature, and `clippy.toml` refuses that call wherever it is not allowed by name.

We read every other place where a node treats its own firm differently. They choose a packer, skip a quota (bug 76), or leave colleagues out of a
wait. A colleague's edit and a colleague's signatures are checked like anyone's, and a node checks its own batches again after a start.

**Tests.** `a_watcher_cannot_fork_its_validators.rs` and `a_leaked_node_key_moves_no_money.rs`, in the simulator.

About one drawn run in twenty now has a liar that hands its own firm's validators thefts of outputs that are yet to be made, under a watcher's
key or a sibling's (`liars/thief.rs`). With the bug put back, 11 of the 20 such runs among seeds 0 to 399 forked or applied a theft.

**Cost.** One more read of the inputs, only for a payment that was taken on early. No format changed.

**Not chosen.** Marking no payment of a node's own batch as funded also passes the tests, but reads every input twice.
