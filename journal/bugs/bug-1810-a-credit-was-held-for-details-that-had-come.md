# Bug 1810: a credit was held for lost details that had just come back

**How it showed.** In `treasury_owns_its_parts.test.js`, a screened redemption never reached the issuer's staff after the issuer's restore: in 1 of 8 runs for an independent test, and 1 of 20 here. The failed run's books had the details, and a review held because they were lost.

**The cause.** The reviewer read a review, found no sender in it, and some milliseconds later asked whether the details were still awaited. If they came in between, they were neither in what it had read nor awaited, so it held the credit for a person.

**The fix.** It reads the review again after that question. The webhooks' bodies already asked both in one snapshot.

**The test** is `tests/gateway/screening_after_a_restore.test.js`, which holds the reading up with a lock, and failed in 2 of 2 runs before. Load alone was a poor test: 200 credits showed the race in none of 3 runs, and 3,000 in 1 of 2.
