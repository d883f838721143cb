# Bug 1100: a lost signing key kept all of an account's money

**Who found it.** A reading of the known limits against the promises.

**How it showed.** A firm that lost its newest seed could never move its customers' money again.

**The cause.** Only the present key could replace an account's key.

**The fix.** From protocol 3 on, the admins of a quorum can sign a replacement in the place of the old key. The sponsor's must be among them, and there must be two at least.
They first give notice, by an empty append. The account must then stay silent for 30 days, and a running gateway does not.
`trellis account recovery` gathers the signatures, and `trellis account empty` gets the money out. An account whose sponsor was expelled can replace a stolen key in the same way.

| Option | Why not |
| --- | --- |
| A recovery key | It is one more thing to back up, and to steal. It helps no account that exists, and no firm that did not prepare |
| An earlier seed, with a mandate | Seeds are replaced because they may be stolen, and most firms have only one |
| The sponsor, after a delay in which the holder can object | A holder without its key cannot object, so the sponsor alone could take exactly the money that this is about |
| A quorum, at once | Our first version. A review objected that it could take an account whose key is not lost |
| A quorum, if the account has long been idle | The time of the last append would be new state in every account, and an idle holder would get no warning |
| A new kind of motion | New encodings for every reader of motions, and gateways would learn of a new key by something other than a `Rekey` |
| **A quorum after a notice** | Chosen. The notice is kept as an ordinary entry, whose id names the log, so no encoding changes |

**The cost.** The admins of a quorum, with the sponsor's, can take an account whose holder does nothing for 30 days. Customers wait as long for their money. The recovery must be sent within one lifetime, at a time that the draft fixes.

**The test.** `a_quorum_replaces_a_lost_key` in the ledger's tests, which also holds protocol 2 to its old rule, and `tests/gateway/lost_and_replaced_keys.test.js`.

**What is left.** The seed itself stays lost. So do its records, unless a view key or the database remains, and whatever is later paid to its customers' addresses.
