# Bug 161: payments that a watcher had taken on expired, though it was back in time (open)

**How it showed.** In [the outside check](outside-check.md) of `1973b566`, a watcher said `pending` of four payments that were sent only once. It went unheard from 1.3 s later, for 5.7 s, and was back 11 s before they expired.
No ledger applied them, and two came in a ledger 2 s after their expiry. That breaks the promise that a node does not lose a payment which it took on. Nobody was told anything false, and no money moved.

**The cause is not known.** The eight cores of that run were starved, and the harness itself stood still for 20 s just after the watcher came back. The same seed held in one repeat, on an earlier draft, and on `5c0b2fb9`.
So it may be only the shortage. But the lane window had just changed for watchers too, whose payments now [count as arrived](window-of-arrivals.md) when they come back in a batch, and [bug 148](bug-148-sudden-delay.md) also shows at a watcher.

**No fix was tried, and there is no test.**
