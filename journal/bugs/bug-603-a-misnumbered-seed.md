# Bug 603: a misnumbered seed stranded deposits

**Who found it.** An independent test of a gateway's operation.

**How it showed.** A twin got a wrong file, and then the right one under the next name. Its new customers could not spend their deposits, and the next `rotate` moved nobody.

**The cause.** A gateway took any key file as the next seed, and others believed the number that it recorded.

**The fix.** A running gateway takes new files only if one gives the account's key, so a wrong one can be replaced. A sweep uses whichever seed gives the address, and `rotate` compares addresses. Numbering seeds by the ledger was not possible, since a firm may skip one.

**What it costs.** `rotate` reads every customer, even those who have moved.

**The test** is the last two of `tests/gateway/seed_changes.test.js`.
