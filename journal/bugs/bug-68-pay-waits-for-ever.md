# Bug 68: after a failed write, `pay` never returned

**How it showed.** A write to the journal failed on a full disk. The next call with the same key gave neither a payment nor an error in a
minute.

**The cause.** After an error the purse went on counting the payment's change as on its way, though nothing was sending it.

**The fix.** An error abandons the change, and keeps the inputs reserved. A call with the same key reserves them again. A call that finds
itself short first sees the abandoned payments through, or gives their error. After a failed write every call fails at once, until the
wallet is opened again. Two more waits had no end, in both wallets: a listing whose pages led back to themselves, and merges of outputs that
a node had made up. Pages must now advance, and after a rejection the outputs are listed at the next node.

**A failed attempt.** At first a circle only sent the request for that page to the next node. That node went on from the liar's cursor, and the
wallet called itself short. The listing now starts again.

**The test.** `a_wallet_outlives_a_full_disk` passes, and fails with the fix taken out. In
`tests/wallets/no_listing_holds_a_wallet_for_ever.test.js`, the tests of the refused merge, of the circle and of the SDK's merges failed
before, and pass now. That of the Rust wallet's merges passed before too, after 22 s.

**The cost.** A full disk takes a new `Wallet::open`. A wallet whose only node keeps making up outputs still tries for ever.

**The same cause in the SDK.** After every node had refused a payment, its inputs stayed reserved until the program ended, even once a second call
had learned that it expired. The wallet then called itself short, with all its money there. It now takes such a payment up again as the Rust wallet
does. Both tests of `tests/wallets/an_error_ties_up_no_money.test.js` failed before, and pass now.
