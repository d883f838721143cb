# Bug 1591: a payment stays pending behind cut links

**Open.** No mend was tried.

**Who found it.** The simulator, with seed 2701103149. It has not been shown on real processes.

**How it shows.** Six firms need five, and one of them is down. Many links among the other 13 validators are cut for good, some in one direction only. Ledgers close several times a second,
but one validator answers `pending` for a payment from second 34 until the run ends at second 139. The payment would have expired within 150 s. No answer was wrong.

**The cause, as far as it was traced.** The validator keeps packing new batches, and no ledger lists them. The one that was followed was sent on to only 9 of the 12 others, and the two relays were asking for it again 3 s later.
Why repair does not close that gap was not found. It may be of the kind of [bug 111](bug-111-slow-ledgers-and-failing-firms.md).

**The test.** `a_payment_is_answered_though_most_links_are_cut_for_good` runs that seed, and is expected to fail.
