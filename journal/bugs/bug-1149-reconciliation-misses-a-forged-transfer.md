# Bug 1149: reconciliation misses money that was moved with entries to fit

**Who found it.** A reading of the documents and the journal.

**How it showed.** Someone with access to the database changes two customers' encoded balances, the columns beside them and their entries. Reconciliation passes.

**The cause.** It compares the books with themselves and with a node, and a node cannot read what each customer is owed.

**The fix.** Each save keeps a keyed checksum of all balances, and reconciliation counts it again. See `books/checksum.rs`.

| Other ways | What stands against them |
| --- | --- |
| Replay the account's log | It reads every ledger since the opening, which no daily check can |
| A tag on each balance | The next payment would tag the forged amount, unless each read checked it. And an old row could be put back |
| A sum with secret weights | Whoever watches it change learns the weights. It needs the same mask, and is no simpler |

Books of 0.2.0 get their checksum at the next start or save. A forger could delete it to get a new one. So the spare copy notes when the first was made, and one that was begun over a day later fails reconciliation.

**What is left.** A forgery from before the first checksum, and a deleted checksum where the note is less than a day old or is not at hand. `trellis audit --view-key` finds those.

**What it costs.** Two statements in each save, and two keyed hashes for each balance that it changes. That has not been timed. Reconciliation reads every balance, which the page does only for up to 100,000 addresses.

**The tests.** "reconciliation finds money that was moved" and the next two, in `tests/gateway/view_key.test.js`. The one for what is left is expected to fail.
