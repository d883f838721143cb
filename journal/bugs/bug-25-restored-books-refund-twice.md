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

**That fix failed against a stranger,** who may pay itself, and so loses nothing by using up a refund. Counting only payments that a known
address signed was set aside: books that lack a seed and have seen no sweep would then refund twice, which is worse.

**The second fix.** A refund that is paid under a later seed has a second signer, whose key comes from the first seed and the remittance's
reference. All of a firm's books have the first seed, and no stranger has. Only that signer now makes a payment count as the refund, with or
without an alarm. A refund under the first seed needs none, since its address is known and it has an entry. A code in the reference would do
the same, but a partner of 0.1.0 would have taken such a refund for a deposit.

**Its tests.** `a_stranger_who_copies_a_reference_and_its_amount_does_not_use_up_the_refund` was expected to fail, and passes unchanged.
`a_refund_under_a_seed_that_the_books_have_no_sign_of_is_still_the_one_refund` holds the other side. `predecessors.test.js` makes such
refunds between real gateways, with a desk and without.

**What that cost.** 98 bytes or so and one more signature on those refunds. A desk now signs third if need be. One of 0.1.0 refuses, and the
refund expires; it can then be made without an exchange. A refund that 0.1.0 made under a later seed has no second signer, and is found only
with that seed.

## A refund that version 0.1.0 made

That last case refunded twice. It takes a refund that 0.1.0 made under a later seed, a restore from before that seed without its file, and no sweep since, for a sweep would make `resume` ask for the seed.

**We first held that no fix exists.** To books without the seed, that refund is a payment from an unknown address with the remittance's reference and amount, and a stranger can make the very same. That is true, but the books need not
decide it. Only a backup that 0.1.0 made can lack such a refund, and its books pay nothing until an operator resumes them.

**The fix.** The upgrade marks books as inherited, until they first resume. Meanwhile they treat the payer of anything that has a refund's reference as they treat the target of a sweep. So `resume` refuses until a seed gives that
address, and the rescan then finds the refund. Or the operator says with `--stolen` that no seed is missing, and the remittance can be refunded. Only ledgers that could hold a payment of the lost books count, so a stranger cannot put `resume` off for ever.

**The tests.** `a_refund_that_version_0_1_0_made_under_a_missing_seed_is_still_the_one_refund` and `a_stranger_who_imitates_such_a_refund_…` failed before, and pass. The first replaces a test that was expected to fail. That one
cleared the alarms without the command's checks, and its books were of this version, which no refund of 0.1.0 can follow.

**What it cost.** Migration 0110, and one more query for a posting that has a long reference. A stranger can make a plain upgrade need `--stolen`. Books that 0.1.0 itself restored and resumed are as that version left them.

**A second reading,** in which nothing was run, found no gap. A backup of 0.1.0 gets the flag again whenever it is restored, the doubt is cast before any ledger is posted, and only a `resume` that has waited for the lost books' payments clears it.
The firm's own refunds come from addresses that its seeds give, so they stop nothing.
