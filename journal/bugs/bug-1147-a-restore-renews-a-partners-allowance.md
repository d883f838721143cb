# Bug 1147: a restore renews a partner's allowances

**Who found it.** A reading of the documents and the journal.

**How it showed.** After a restore, a partner could try as many numbers again on the same day.

**The cause.** The counts are only in the database, and those of wrong names only in memory.

**The fix.** The [spare copy](../the-spare-copy.md) keeps the counts of look-ups and names, and each question about somebody who is no customer, without the number. Questions about customers are left out. After a restore nothing would mark them as paid, and they would stop honest remittances.

**What is left.** Those questions, and the counts of wrong names, which a restart forgets. And all counts go back if the spare copy is lost with the database. A partner can cause neither a restore nor a restart.

Two mends were weighed, and not built. Wrong names in the database would be hashes of guesses at a name, which an erasure must then find, and each named remittance would take a read. And books that count a day as used up after a loss would refuse every honest partner until midnight.

**What it costs.** A second sync beside the commit of each such count.

**The test.** "a restore gives a partner no new allowance" in `tests/gateway/allowances.test.js`. The one before, which loses the copy, is expected to fail. So is the last of `the_right_payee.test.js`, for wrong names.
