# Bug 1642: after two requests at once, an erasure wipes another customer's entries

**Found by** an independent test of the fix of [bug 1377](bug-1377-a-refused-request-made-an-erasure-wipe-anothers-entries.md). It is what is left of that bug.

**How it showed.** One `PUT` gave Bea Ann's former number, while another for Bea, by the same token, was refused. Erasing Ann then wiped the audit entry of a payment that named Bea by that number.
It did so in 5 of 8 tries, in 6 of 8 before that fix, and in none of 8 when the requests came one after the other.

**The cause.** A failure's entry does not name its request. `pair` in `books/erasures/outcomes.rs` gives it to the latest open request, which may be the one that succeeded. The erasure then takes the number to be still Ann's.

**The fix.** Both entries of such a `PUT` now have the same random number as their `request`. The first entry's sequence number would not do, since a restore can give entries new ones.

**What is left.** Entries that an earlier release wrote are paired as before.

**The tests** are the last in `tests/gateway/erasure_spares_others.test.js`, which tries 20 times, and one in `outcomes.rs`, which has the entries in the misleading order.
