# Bug 91: a lying node could hold up the bulk deposits that wait, and with them the books

**How it showed.** By reading the fix of [bug 85](bug-85-payments-wait-for-dust.md), which was never released without this one. After a restart,
a flood's ledger is downloaded again. A node that gave the right payment under a wrong output number was asked again *under the lock for
posting*, where it could take its time. One that gave a single payment for each question was asked once for each deposit.

**The cause.** A node stayed the favourite as long as its reply had the payment that was sought, and what it gave was kept under its own numbers.

**The fix.** A reply counts only if the payment has the number that the books recorded. If a ledger must be asked for twice, the next node is asked first.

**The tests.** Both in `liars_hold_up_no_flood.rs` failed before and pass now.

**What it cost.** Nothing. A node that is slow but gives whole ledgers still delays bulk deposits, outside the lock.
