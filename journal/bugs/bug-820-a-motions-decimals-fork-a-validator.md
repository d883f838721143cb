# Bug 820: a motion's decimals forked an honest validator

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** A quorum signed a motion that adds an asset with 200 decimals, and it was posted to one validator. A copy that said 127, with one more signature, was posted to another. The first validator closed another ledger than its peers, and stopped for good.

**The cause.** The encoding has room for 127 decimals, and writes that for any higher number. So both files had one id. The batch's author applied the edit as its JSON gave it, and its peers applied what they decoded. Only they took the second copy for the same motion.

**The fix.** An edit that differs from its own decoding is refused. And a batch now holds its notices as they decode, so its author cannot apply anything else, whatever the field. An edit in a ledger was decoded already, so no ledger's result changes, and the fix holds under every version of the protocol.

**The test.** `a_motion_that_differs_from_its_own_bytes_is_refused` and `a_batchs_author_holds_the_notices_that_its_peers_decode`, in `ledger`.
