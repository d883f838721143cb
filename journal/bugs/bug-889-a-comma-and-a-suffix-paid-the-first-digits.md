# Bug 889: an amount with a comma and a currency paid its first digits

**Who found it.** An independent test of the fixes to files and forms.

**How it showed.** `ana,1,200.00 USD` and `ana,12,50 $` still paid 1.00 and 12.00.

**The cause.** The fix of [bug 317](bug-317-a-comma-in-an-amount-paid-its-first-digits.md) wanted the whole next cell to be a number.

**The fix.** Only the digits at its start count.

**The cost.** `ana,12,3 days` is refused too, until its amount is written `12.00`.

**The test.** `tests/gateway/payout_files.test.js`.
