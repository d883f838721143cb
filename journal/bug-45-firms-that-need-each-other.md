# Bug 45: firms that need each other

**How it showed.** In two ways. When one of two such firms lost its disk, both stopped. And two that were no more than the margin, 100 ms apart and with one open slot, fell behind for ever.

**The first is mended.** The fenced node could sign no acceptance, its partner could not close without one, and it could not replay without that partner's seal. Now a node that may not sign counts itself in
a slot once a whole quorum has sealed the value. It still needs every other member of a quorum of its own to have accepted. Its seal then counts as its acceptance. `proof/silent.py` has the model, whose
assumption is that of the fence. The test is `firms_that_need_each_other_come_back_though_one_has_lost_its_disk`, and the change costs nothing.

Letting the fenced node sign an acceptance would not have done. It has forgotten its serials too, so it could have convicted itself.

**The second is open,** and `firms_that_need_each_other_keep_up_though_…` is expected to fail. No fix was built. Each slot takes the two a trip between them, and the rest close ledgers faster than that.

- Slowing the others down for them gives a brake to as few firms as may be lying.
- Taking any quorum's seals takes away what they chose their quorum sets for.
- What should work is a pledge, in one statement, to accept a whole run. It must be in the vote journal, and it reaches far past the tip, so the fence needs a new proof. See [lockstep](lockstep.md).
