# Bug 4: a rotten last write of the vote journal passed for a torn one

**How it showed.** One bit flipped in each copy of the journal's last write. The node started without a warning, denied its lock, and one
liar forked the ledger. Seed 37135086 found it first.

**The cause.** A torn write must be dropped, and on the disk a rotten one looks the same.

**The fix.** The *vote mark* (`store/src/journal/mark.rs`) names the journal's last write, by its numbers and a CRC of its generation so far.
It is synced after the journal, and before anything leaves. A journal that lacks the marked write has amnesia. The mark has two pages that are
written in turn, so a power cut leaves at worst the mark before, and raises no false alarm. A journal that has had a mark numbers its
generations from 2³², and has amnesia if the mark is gone. One from version 0.1.0 is trusted once, and gets its mark then.
`proof/mark.py` has the model, with five controls.

The journal is also read page by page if a read fails, so that one unreadable page costs nothing. That was a part of bug 8.

**The tests.** `a_node_whose_last_write_has_rotted_…` and `one_liar_and_one_rotten_write_…` failed before and pass now, without the oracle's excuse
that they needed. `a_journal_knows_when_it_is_old` in `store` cuts the power at every step, and again at every step of the next start. Drawn
runs no longer excuse a node whose journal has a blank stretch, and their damage strikes the mark too.

On real processes, `votes_rot_contradicts` held in one run.

**The cost.** One more sync of one page in each turn that writes the journal, which is about three in a slot. Its effect on the p99 at peak is
not measured yet. The node needs a folder beside its data folder, or the setting `vote_mark`.
