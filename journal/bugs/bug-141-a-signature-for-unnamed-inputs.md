# Bug 141: a signature could be for inputs that its signer had not named

**Mended.**

**The cause.** The mend of [bug 18](bug-18-cosigners-own-outputs.md) left the SDK's `signPayment` signing whatever it was given, so a drafter could list a co-signer's
own output. Reading the other signers found a second way. `signJoint` and `trellis wallet sign` accepted the inputs of any joint address that the
draft listed, so an officer who held a key of two addresses could be made to spend from the wrong one.

**The fix.** `signPayment` takes the numbers of the outputs to spend, and refuses if the key's span covers another. The wallet signs through it
too. `signJoint` takes the key set. `trellis wallet sign` signs only for joint addresses that the wallet has named, or that `--from` gives. The
Rust wallet signs only for inputs that it has chosen itself, and needed no change.

The new arguments are required. An optional one would have left every existing caller as exposed as before.

**What is left.** `Key.sign` signs any 32 bytes, and knows nothing of payments. `--own-money` names all of a key's own money, as before.

**The test.** The two tests in `tests/wallets/a_cosigner_keeps_its_own_money.test.js` whose names end in "has not named". Both failed before.

**A second reader** compared the SDK's spans with the ledger's, also for a sole signer and a key that is listed twice, and looked for a key set in an exchange that could spend. By reading, it holds.
