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

Every release that reads version 2 of the records keeps a checksum. So books of that version never lack one by right, and one that is begun for them fails reconciliation for good, with no note and on any day.

**What is left.** A forgery from before the first checksum. And in an account of version 1, or in books whose head is forged to seem so while a gateway starts, a deleted checksum where the note is less than a day old or is not at hand. `trellis audit --view-key` finds those.

**What it costs.** Two statements in each save, and two keyed hashes for each balance that it changes. That has not been timed. Reconciliation reads every balance, which the page does only for up to 100,000 addresses.

**The tests.** "reconciliation finds money that was moved" and the next two, in `tests/gateway/view_key.test.js`. The last of them shows an account of version 1 getting a new checksum on its first day.
