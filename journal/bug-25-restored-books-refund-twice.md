# Bug 25: restored books refunded twice without the newest seed or a rescan

**How it showed.** `a_remittance_is_refunded_once_by_books_that_resume_without_…` and
`books_that_resume_without_the_newest_seed_refund_no_second_time` each signed a second refund.

**The cause.** A forgotten refund was found only as a spend from an address that the books knew, and `resume` checked for neither the seed
nor the rescan.

**The fix.** While an alarm stands, a payment whose reference ends with a received remittance's, and that pays out exactly its amount,
counts as its refund, whoever signed it. And `resume` now refuses while a sweep has gone to an address that no seed gives, unless the
operator says `--stolen`, and while the books have learned of addresses too late and no rescan has followed (`books/doubts.rs`). A rescan
begins early enough by itself.

**Tests.** Those three failed before and pass now. New are `restored_books_do_not_resume_without_the_newest_seed_and_then_a_rescan`,
`only_a_customer_who_is_imported_late_needs_a_rescan`, and the same steps on PostgreSQL in `restores.test.js`.

**What it cost.** One query for each posting that has a long reference. A stranger who copies a reference and the whole amount, between the
backup and `resume`, makes that remittance count as refunded; the firm can still return the money as a payment. A back end that creates
customers under an alarm makes another rescan necessary. Migration 0070.
