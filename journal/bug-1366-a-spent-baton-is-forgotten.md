# Bug 1366: a wallet forgets that a node called its baton spent

**Open.** No mend has been tried, and it has no test.

**Who found it.** An independent attempt to break the mends of bugs 1086, 1340 to 1346 and 1400.

**How it showed.** As [bug 1344](bug-1344-one-liar-called-a-paid-key-expired.md), if the honest node crashes just after its rejection.

**The cause.** The wallet keeps only the last witness's reason, and then asks about the baton anew, which only the liar answers.
