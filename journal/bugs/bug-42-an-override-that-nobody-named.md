# Bug 42: a halted network needed an override that its node did not name

**How it showed.** In seed 35439353 a node with amnesia was stuck before a change of the map, under which it had no quorum left, and so named no
slot. And after four firms of five came back from backups, the guide's override did not end the halt, since one holder's seal proved nothing.

**The cause.** The node named only the slot after its tip, and only if its vote would complete a quorum there. The override from a later slot
needed the seals of more firms than the margin.

**The fix.** A stuck node that holds the commit certificate of its open slot, which a peer has closed, names the slot after the last ledger that
any peer claims. It needs no quorum of links for that. Under that override the certificate was enough, until [bug 102](bug-102-a-ledger-closed-on-a-certificate-alone.md). A false claim only makes the slot too late,
and the node names another once it is level.

**The tests.** `wiped_firms_name_an_override_that_takes_them_past_…` is new. It fails if the node names no later slot.
The outside check's `backups_all_but_one` held in one run, in which no firm was alone with a ledger. Seed 35439353 passes, but is another run by now.

**The cost.** None measured. Where fewer than a blocking set hold a ledger, and none of them its certificate, the node still names no slot, since its
votes could replace that ledger.
