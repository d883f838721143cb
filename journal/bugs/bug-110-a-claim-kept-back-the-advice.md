# Bug 110: a liar's claim kept a node with amnesia from naming its override

**Mended,** in two steps. The second is at the end.

**How it showed.** Simulator seed 64005404 failed with "node 0 does not serve ledger 30, long after the healing". The network needed node 1, which had amnesia and stood at ledger 23, with the commit certificate of slot 24.
It never named a slot, so its operator had no override to give.

**The cause.** A node gives no advice while the peers that say they are ahead would be enough to prove the next ledger, since catching up is then only slow. But that went by their word. Three honest validators were ahead, which
was too few, and two liars with false seals claimed to be. So the node waited for ever for a proof that nobody would send.

**The first fix.** If the node holds the commit certificate of the slot after its tip, such claims put the advice off by 30 s, and no longer. It then names a slot beyond every claim, as it does at once where fewer peers claim to be ahead.
So a liar gains no advice that it could not get before, and this way never names the open slot itself. No rule about signing or closing has changed.

**The test.** `a_node_with_amnesia_names_its_override_though_liars_claim_ledgers_that_they_never_seal` plays the seed, which failed before. There is no staged scenario, so it shows the bug only while the seed keeps its course.

**The cost.** A node with amnesia whose honest peers take over 40 s to prove one decided ledger now advises an override that it does not need. No format changed.

**What it did not cover.** A node that lacked the commit certificate still believed such claims without a limit, since we feared that the advice would then be the open slot, and could undo a ledger.

**What a reader found,** by reading alone: no new way to undo a ledger. Once the 30 s are up, the advice is always a slot beyond the certified one, every linked peer's claim and every ledger that signatures show.
That is too early only if a later ledger is held by no honest peer that is linked. Liars could bring on the same advice before, by claiming nothing. If the network goes on past the named slot, the node can vote in a closed slot,
but the quorum that closed it remembers, and the override counts as one liar, as ever.

The 40 s run from when the slot fell due, and not from when the certificate or the claims came, or the last ledger closed. So a node that was cut off for that long with its slot due can advise a needless override
as soon as it has the certificate, although the proof is on its way. The cost above is therefore met more easily than it says.

## The second fix

Both of those limits were real, and `claims_keep_no_advice_back.rs` stages them.

- Among four firms, one is wiped and gets no certificates, as if they were pruned. The liar claims the last ledger, seals nothing and stops voting. The node named no slot in five minutes.
- With no liar at all, a wiped node whose headers were slow to come advised an override.

**The fix.** Claims now put the advice off until the node has had headers for 40 s and proved none, with or without a certificate. That time begins anew with each ledger, and no claim is overdue while a snapshot is being fetched.

**Why the open slot is safe to name.** Claims are believed only if they come from a whole quorum, which this node is not in. Every quorum shares an honest node with that one, and that node has closed the slot.
So our votes there can only confirm the ledger. For the later slots the node makes the same checks as where fewer peers claim to be ahead, and the override counts as one liar, as ever.

**The tests.** `it_does_so_without_a_commit_certificate_too` and `a_node_whose_history_is_only_slow_to_come_names_no_override` failed before, and pass. A third stages the first fix, which had only a seed.

**The cost.** A liar can start the 40 s by sending false headers. If honest ones then take longer than that, the node advises an override that it does not need. No format changed.

**A reader of the second fix,** by reading alone, found no way to undo a ledger within the margin. A node that is far behind checks every linked peer's last ledger just as it would once level, and a snapshot begins the 40 s anew.
Those checks go by the map of its own tip, as they do where fewer peers claim to be ahead. The 40 s also run on while the node is cut off, so it may advise a needless override in the moment before its proof comes.
