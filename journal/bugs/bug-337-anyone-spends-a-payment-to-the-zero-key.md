# Bug 337: anyone could spend a payment to the key of all zeros

**Who found it.** An independent test of nodes under faults.

**How it showed.** A hand-built payment to the key of all zeros was confirmed. So was a spend of it with a constant signature.

**The cause.** ZIP 215 accepts keys of small order. [Bug 19](bug-19-keys-of-small-order.md) made the shipped programs refuse them, and left the
ledger's rules alone.

**The fix.** From protocol 3 on, a ledger refuses a payment that has such a key as a payee or a signer, with the final reason `anybodys_key`. Refusing
payees keeps the money with its payer. Refusing signers covers what was paid there earlier, and joint addresses, whose keys a ledger cannot see until
they sign. Changing the signature check instead would have changed how old ledgers replay.

**The cost.** A version of the protocol, to which a running network moves by a motion. Until then its ledgers take such payments. Money that needs
such a signature can no longer be spent by anyone.

**The test.** `money_goes_only_to_keys_with_a_holder` in the ledger's tests, which fails with the rule switched off. It also holds protocol 2 to its
old rule.
