# Bug 1620: a search for a restart never rested

**Who found it.** An independent attempt to break the mend of [bug 1361](bug-1361-a-wallet-seeks-its-restart-once.md), which had caused it.

**How it showed.** The SDK gave no final answer. Its wallet had a void plan of a restart, its clock was over 10 s fast, and one of its nodes hung.

**The cause.** By that clock each node seemed stalled, which is a reason to search all nodes for the restart again. A search waits 5 s for a hung node. That is all the time that a question to all nodes has.

**The fix.** Within such a question, both wallets begin no new search until 10 s after the last. A final answer or a receipt still has one of its own.
A first try let those rest too, and bug 1361's script then got a receipt from a left-out node again.

**The test** is in `tests/operating/a-wallets-care-about-restarts-stops-no-payment.test.js`, and timed out before the fix. It covers only the SDK. Nobody has shown the fault in Rust.
