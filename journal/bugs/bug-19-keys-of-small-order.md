# Bug 19: nothing refused a key that anyone can sign for

**How it showed.** A wallet and a gateway paid the address of all zeros, and a genesis took it as an issuer, so that a stranger could issue
without limit.

**The cause.** ZIP 215 accepts keys of small order, for which a signature of zeros holds, and nothing above the ledger looked for them.

**The fix.** `PublicKey::needing_a_secret` and the SDK's `checkNeedsSecret` refuse the 14 encodings. They are asked about every payee of a
wallet, a draft or a gateway, the address that a partner names, the keys of a joint address or an issuer, and the admin and node keys of a
firm's file, an edit or a genesis. Addresses are still read as before, no rule of the ledger has changed, and such an address can still be
frozen.

**The test.** `keys_in_the_wrong_hands` and `tests/wallets/nothing_goes_to_a_key_that_anyone_can_sign_for.test.js`, whose three tests failed
before and pass now. The supplied tests fail with the check taken out. That of a payee now calls `from_payees_address`. Another compares the table with what the signature check
says of 1,028 encodings. The gateway's test of bad input has that address as one more flaw. No test has a partner name it.

**The cost.** `trellis init` refuses a genesis with such a key. A node of a network that was founded with one can still `join`.
