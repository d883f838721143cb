# Bug 12: a node under an override took the ledgers of a restart that it was never given

**How it showed.** By reading. An override from a later slot let a node replay earlier ledgers on the seals of more firms than the margin. The
survivors of a restart are that many, and their first ledgers do not carry the restart yet.

**The fix.** That rule is gone from replays. Such an override now closes the earlier slots one by one, each on its commit certificate, which
only a quorum of the node's own map can make.

**The tests.** `an_override_from_a_later_slot_takes_no_ledger_of_a_restart_…` is new. With the old rule put back it fails: the node
replays the survivors' ledgers until it stops at the restart. The unit test
`an_override_vouches_for_earlier_ledgers_…` asserted the old rule, and now asserts that those seals are not enough.

**The cost.** Those ledgers come a window at a time, and not in one replay. One whose certificate no peer holds cannot be taken this way. The node
then names the open slot if a blocking set holds the ledger ([bug 3](bug-3-advice-that-undid-payments.md)), and otherwise waits.
