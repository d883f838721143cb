# Bug 317: a comma in an amount paid its first digits

**Who found it.** An independent test of payouts.

**How it showed.** Under `to,amount,note`, the lines `ana,1,200.00,` and `ben,12,50,` paid 1.00 and 12.00. The rest became the note.

**The cause.** A line could have more cells than there are columns, if the extra ones were empty. An empty last column so hid that the cells had moved along.

**The fix.** Counting cells is not enough, since `ana,1,200.00` has just three. So there are two [doubts](bug-316-a-thousands-point-paid-a-thousandth.md).
One is an amount with no point, then a comma with no quote beside it, and then digits that could belong to that amount.
The other is a line with more cells than the first, unless all rows have as many, as when a program ends each with a separator. That one binds imports too.

**The cost.** `ana,12,50` is refused even if 50 is the row's reference. Its writer must write `12.00`, or quote the reference.

**The test.** `tests/gateway/payout_files.test.js`, whose tests of doubtful files failed before.
