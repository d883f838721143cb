# Bug 1127: a guess at an erased number can be tested (open)

**Found by** reading the journal.

**How it shows.** A record has a keyed hash of its request. Whoever has the first seed, or a token that may pay and the key, can put a guess at the payee's number into that request, and see whether it fits.

**Why it has no fix.** A key must give its answer to the same request and `key_reused` to any other, also from books that were rebuilt from the ledger and the seed alone. Whatever can tell those two apart can test a guess.
A random salt that an erasure deletes would be lost with the database, and a back end would then be told `key_reused` for a payment that it has made. A customer's own name and number do have such a salt, unless they are from before the upgrade to accounts.

**The test** is "a repeated key does not tell whether a guess at an erased number is right", in `tests/gateway/lost_or_erased.test.js`. It is expected to fail.
