# Bug 1781: a new name settled a contested number

**Found by** an independent test of the mend of [bug 1701](bug-1701-a-late-twin-gave-a-number-two-owners.md). No release had it.

**How it showed.** Ann and Bob both had a number, and a payment to it got `try_later`. Bob's name was changed, and the payment was sent again within 2 s. It paid Ann.

**The cause.** A gateway remembers for 2 s which details claim a number. Bob's claim had the hash of his former details, so only Ann's still counted.

**The fix.** That memory is used only if one customer has all the claims. Any other number is read from the database each time, which costs up to a read for each step of an order.

**The same tester tried the fix.** The first case paid nobody in 4 runs, and neither did 243 new names that raced with repeated orders at both twins. Payouts, imports and erasures with such a number were not tried.

**The test** is that of bug 1701, in `tests/gateway/details_outlast_a_restore.test.js`. Its new part failed before the fix.
