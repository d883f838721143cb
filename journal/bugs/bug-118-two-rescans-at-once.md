# Bug 118: two rescans at once entered a payment's late part twice

**How it showed.** By reading, and then in a test. Two `trellis gateway rescan` commands ran side by side, after the books had learned of a seed late. The history then had a deposit of 410 where 210 had come, and its spends were doubled too.

**The cause.** A rescan decides what is missing while it reads, and writes at its end. It adds a late output to the entry that the books have by then, which may be the other rescan's. An output that is still unspent made the second fail
on a duplicate row, but one that had been spent has no row.

**The fix.** The books count their rescans. One that finds the count changed since it began writes nothing, and says to run it again.

**The test.** `two_rescans_at_once_credit_a_part_once` failed before, and passes.

**What it cost.** A column, in migration 0132.

**An attack on that,** by reading, found nothing. The count is read before any entry is, and is compared under the lock for posting.
