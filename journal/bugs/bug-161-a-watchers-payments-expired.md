# Bug 161: payments that a watcher had taken on expired, though it was back in time

**How it showed.** In [the outside check](../outside-check.md) of `1973b566`, a watcher said `pending` of four payments that were sent only once. It went unheard from 1.3 s later, for 5.7 s, and was back 11 s before they expired.
No ledger applied them, and two came in a ledger 2 s after their expiry. That breaks the promise that a node does not lose a payment which it took on. Nobody was told anything false, and no money moved.

**A cause that fits.** A watcher that finds itself cut off sets its pending payments aside. It handed them on again only when they counted as lost, which takes two windows of ledgers.
Those 24 ledgers take 3 s at the usual pace, but far longer on starved machines. The run itself was not repeated, so this is not proved to be what happened there.

**The mend.** A payment that was set aside is queued again at the next ledger.

**The test.** `a_watcher_that_was_cut_off_hands_its_payments_on_as_soon_as_it_is_back` has slots 4 s apart. It failed without the mend.
