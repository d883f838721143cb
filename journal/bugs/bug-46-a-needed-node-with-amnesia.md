# Bug 46: a needed node with amnesia halts an honest quorum

This bug has several parts. Three are mended, and one stays open.

**Mended: a liar kept a node from learning its fence, and the operator had to guess a future slot.** An override for a slot that the node has
named now also acts later, as soon as the node would name another. `a_second_loss_in_the_same_stall_…` takes that path.

**Mended: replacing a key while another validator lost its disk stalled four of five.** The nodes that were left behind needed the old key's
acceptance, which those ahead still held. But they had gone into lockstep, and a node in lockstep never asked for the statements of others. It now
does from its third reminder on. `a_key_is_rotated_though_another_validator_loses_its_disk_…` tries 24 seeds, and failed before. Our first attempt
kept a retired key's statements for longer, and changed nothing, since they were kept already.

**Open, and no fix exists: the halt itself.** Take A, B, C and D, of which three are a quorum. D is down, and A has lost its disk. To A, B and C
this looks the same as a run in which A, B and D closed the next ledger, B lies about it, and D is slow. Any vote of A's could then fork the
ledger, with one liar. So A must wait for D, or for an operator who spends the margin.
`an_honest_quorum_goes_on_by_itself_though_a_member_has_lost_its_disk` shows it, and is expected to fail. The time behind the fence is already
the least that the argument allows: one window of ledgers, which an idle network closes at once.

**Weighed and not built: flagged votes.** On a map with room, a node with amnesia could vote at once and flag its votes, if a quorum may count only one flagged firm. One spare firm is not enough for that: two flagged firms can each vote twice,
in opposite order, in two quorums that each count one of them. So it takes two spare firms in every overlap of quorums, beside the safety margin and the room for a restored machine. With one liar, a flat map needs an overlap of five firms, as in `6 of 7`,
and the maps that small networks use have no such room. The flag would have to be signed, and so be in every certificate and proof, and each reader would have to count it. A map with that much room can instead give each firm three validators, and the override
remains. So the halt is [a stated limit](../../docs/safety.md#5-without-a-quorum-nodes-wait).

**Mended: a laggard whose one commit certificate was damaged or pruned.** The survivor fetched the damaged ledger again, which comes without a certificate, and its partner then left.
Since [bug 92](bug-92-fewer-retired-keys-mislead.md), most values name the header one window before them. So a laggard replays up to that on one recent certificate, and needs each slot's own only for the last window,
which is never pruned. If the certificates at the end of its run of 2,048 headers are gone too, the run grows until it reaches one that is not, up to four million headers.
`a_laggard_follows_a_survivor_whose_certificate_of_one_slot_has_rotted` was expected to fail, and now passes. No simulated node prunes, so in `a_laggard_follows_a_survivor_that_has_pruned_thousands_of_certificates`
the laggard is deaf to the old certificates instead. That one fails if runs cannot grow. Our first attempt fetched a repaired ledger's certificate from peers and kept it. That passed the first test, did nothing for pruning, and was taken out again.
At first a run could not grow over a thin link, since each further reply had only two seconds. It now gets the same patience and the same short form as the first. `it_does_so_over_a_thin_link_too` failed before.

**The lab's tests.** `with_old_disks_…` and `with_empty_disks_…` met this halt by chance. They killed two more firms 7 s after the first two were
back, and a busy machine had not closed a window of ledgers by then. The second kill now waits until all vote (`once_all_vote`), and payments must be
confirmed in the same 5.5 s after it. The limit of 7 s is now held in simulated time, on the same network, by
`two_firms_that_have_lost_their_disks_vote_again_within_seven_seconds`.

**The cost.** A few more relayed statements for a node that is stuck in lockstep. A run that grows takes 256 bytes for each header.
