# Bug 418: one remittance tried many names

**Found by** an independent test of suspected faults.

**How it showed.** With 24 aliases in each beneficiary, 11 remittances tested 144 names, where the limit is 10.

**Cause.** A beneficiary counted once if all its names were wrong, and not at all if one was right.

**Fix.** Each different wrong name counts. A beneficiary is judged only if there is room for all its names to be wrong, since a refusal that depended on the right one would tell of it. The same wrong name again is free, so retries of one misspelt row no longer shut out the right name.

**Cost.** A beneficiary with more than 10 names gets `too_many_look_ups`.

**Test.** `tests/gateway/the_right_payee.test.js`: "aliases give a partner no more than ten guesses at a name", and the tests in `guesses.rs`.
