# Bug 18: a drafter could spend a co-signer's own outputs

**How it showed.** It was found by reading. In the test, the drafter of a payment from a joint address swapped its input for an output of
the other officer's, who signed, and lost it. The drafter's node could do the same.

**The cause.** The ledger counts a signature for an input both toward a joint address and as the key's own, and `wallet sign` knew inputs
only by their numbers.

**The fix.** A draft carries the origins of its inputs: receipts, or chunks of the genesis (`crates/client/src/wallet/origin.rs`). `wallet
sign` checks them offline and shows each input. It refuses if the key would lose money of its own, or if an input in its span is not proved.
The exceptions are a draft that the same wallet made from that very key, and `--own-money`. The SDK has `signJoint`, which proves the inputs
online.

**The test.** `tests/wallets/a_cosigner_keeps_its_own_money.test.js`. All but its control failed before, and pass now. The SDK's test failed
only for lack of `signJoint`.

**The cost.** A draft's file has a new field, which 0.1.0 refuses, and grows by a receipt for each input, or by up to 1.4 MB for a chunk of
the genesis. A draft of 0.1.0, or one whose receipts lack the seals that the signer's firm needs, takes `--own-money`. The SDK's
`signPayment` still signs whatever it is given.

**A hole in the mend.** A signature also counts as an issuer's, whatever its span, and `signJoint` looked only at the inputs. In a new
case of that test, a drafter who shared a joint address with the issuer's key added a supply change, and got 1,000,000.00 USD. `signJoint` now refuses
a draft that issues, redeems, freezes or thaws, and the case passes. `wallet sign` is meant for such drafts too, and shows them.
A second reader found no other such way: both sides of an exchange already refuse a leg that issues, redeems, freezes or lists a key set.

**Not tried.** A rule that a key in a listed set spends nothing by itself would change what old ledgers did, and a drafter could leave the
set out.
