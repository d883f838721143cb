# Freezing by an issuer

**The problem.** A licensed issuer must be able to stop an address from spending, and holders must be able to know beforehand whether
their asset allows that. Stellar's revocable authorization is the model, but it sets a flag on an account's trust line, and here there
are no accounts.

| Question | Chosen | Instead of |
| --- | --- | --- |
| What is frozen? | An owner in an asset | Single outputs, by their numbers. That needs no read of inputs, but leaves the owner's next output free |
| How does the order travel? | In a payment of format 3, which brings ordering, expiry, protection from replay and receipts | An amendment, of which a firm gets one a minute, and which needs a sponsoring firm |
| When does it count? | From the next payment | From the next ledger, which would give the owner the rest of that one |
| What is a frozen owner told? | `try_later`, until the payment expires | `rejected`, which a thaw would make false |
| May a frozen owner be paid? | Yes | Refusing, as Stellar does. Every payer would need to handle a new failure, and each output would need a look-up |
| Where is the flag? | The top bit of the byte of decimals | A byte of its own. That changes the hash of every genesis, so all vectors and the course of every simulated run |

**What a payment pays for it.** Inputs are read when a batch arrives, and not again when it is applied. A freeze can come in between, so that
check cannot be remembered. But a funded payment spends only what its signers and joint addresses own, and only assets that it pays or
redeems. So its inputs are read again only if such an owner is frozen in such an asset. While nobody is frozen, that is one test of an empty map.

**The bound** is for each asset, so that one issuer cannot use up another's room. A list's hash is kept until the list changes.

**A trap in the shared byte.** JSON that says 130 decimals would have had the hash of a freezable asset with 2, so a lying node could have
moved a wallet's decimal point under valid seals. Decimals are now capped at 127 as they are encoded, and the SDK refuses more.

**Runs without freezes are unchanged.** Seeds 0 to 23 of the simulator have the same digest as before. Drawn runs therefore draw no freezes; one named scenario
does. The lab's checker does not know them either, since its load has none.
