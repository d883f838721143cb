# Bug 45: firms that need each other

**How it showed.** In two ways. When one of two such firms lost its disk, both stopped. And two that were no more than the margin, 100 ms apart and with one open slot, fell behind for ever.

**The first is mended.** The fenced node could sign no acceptance, its partner could not close without one, and it could not replay without that partner's seal. Now a node that may not sign counts itself in
a slot once a whole quorum has sealed the value. It still needs every other member of a quorum of its own to have accepted. Its seal then counts as its acceptance. `proof/silent.py` has the model, whose
assumption is that of the fence. The test is `firms_that_need_each_other_come_back_though_one_has_lost_its_disk`, and the change costs nothing.

Letting the fenced node sign an acceptance would not have done. It has forgotten its serials too, so it could have convicted itself.

**The second is mended too.** Each slot took the two a trip between them, and the rest closed ledgers faster than that. Now a validator in lockstep *pledges* to accept the values of its run, up to 256 slots
past its tip, once a whole quorum has sealed the run's last header (`consensus/pledges.rs`). Its partner counts that as its acceptance in rule 4, and in no other rule. Each node still signs its acceptance in each slot, and applies each ledger itself.

- The pledge is journaled before it leaves, and the node accepts no other value in those slots. So `no_fork.py` holds unchanged, for any number of liars. The height that a node reports covers its pledges.
- The fence needs no more room, which [lockstep](../lockstep.md) had feared. A pledged ledger is already closed, so a forgotten pledge can only be for the one value that its slot has. `proof/pledge.py` shows that, and its
  controls fork without the quorum's seals, or without quorums that meet. The second is a real limit, and it is the fence's own assumption. It takes liars that are a whole quorum, and a lost journal as well.
- A pledge is not signed, and is never relayed. A node drops a peer's pledges when their link ends. So partners that have no link of their own still go slot by slot.

The first version sent each pledge once. When one partner then went down again, the other was up to 256 ledgers ahead of it, and both crawled. Now a pledge is repeated to a peer that says it is waiting,
and a node in lockstep asks for the seals on its partner's tip, and replays that far. `firms_that_need_each_other_get_level_though_one_crashes_among_its_pledges` failed without these.

**Pledges caused two more bugs.** A node that held a commit certificate had always accepted a value, and its timer relied on that. One that had pledged another value had not, so when its timer ran out it signed the same request
again and again, in a turn that never ended. That took a sealed ledger beside a certificate for another value, as liars that are a whole quorum can make. It now passes the certificate on, and rests
(`a_node_whose_pledge_rules_out_the_certified_value_passes_the_certificate_on_and_rests`). And a liar could add a value to each open slot with every new link, without bound while that slot was stalled
(`only_a_peers_first_pledge_in_a_slot_counts`). Both tests failed before. The fuzzer of one slot knew nothing of pledges, and now has them.

Two other ways were turned down. Slowing the others down gives a brake to as few firms as may be lying. Taking any quorum's seals takes away what the firms chose their quorum sets for.

**The tests.** `firms_that_need_each_other_keep_up_though_they_are_no_more_than_the_margin` fell behind by 209 ledgers every 20 s, and now passes. `a_node_that_has_pledged_a_value_accepts_no_other` and
`a_pledge_binds_its_node_and_counts_toward_its_height` hold a node to its word.

**The cost.** One new message of up to 8 KB, sent only in lockstep, and a new entry in the vote journal, which 0.1.0 cannot read. A node holds up to 512 pledged values of each validator.

**A second attack on pledges** found no fault. The liar `Perjure` pledges what it has not accepted, and also lies in `HeldUp`, `HeaderRun`, `Bodies` and commits. Some drawn runs now have it. Those are too short for honest pledges,
so `pledges_hold_under_drawn_faults.rs` draws faults, liars and edits around two firms that were away. 460 seeds of a wider form of it held.
