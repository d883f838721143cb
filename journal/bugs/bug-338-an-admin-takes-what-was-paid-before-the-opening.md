# Bug 338: a sponsor's admin could take what was paid to an account before its opening

**Who found it.** An independent test of nodes under faults.

**How it showed.** A wallet paid an account's address before its holder had opened it. The admin opened that address for a key of its own, and spent
the output.

**The cause.** An account's address did not depend on its first key.

**The fix.** From protocol 3 on, a tag that has `firstkey` after its first four bytes ends in a hash of the account's first key, and no other key can open that
address. `trellis account mandate` and new gateways make such tags. A gateway's account is named after those four bytes, so they stay free. A gateway looks for its
plain tag first, so older accounts are found as before. It also keeps the plain one if it has changed its seed before the opening, since the first seed alone must find the account.
Demanding such tags of every opening was the other option. It would have broken programs that choose their own tags, as the protocol allows.

**The cost.** Protocol 3. An address with another kind of tag is still the admin's to give until it is opened.

**The test.** `money_goes_only_to_keys_with_a_holder` in the ledger's tests, which fails with the rule switched off. It also holds protocol 2 to its
old rule.
`tests/gateway/lost_and_replaced_keys.test.js` tries a gateway's address.
