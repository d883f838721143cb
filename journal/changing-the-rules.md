# Changing the rules of a running network

**The problem.** The charter and the assets were fixed in the genesis. A network could not add a currency, replace a leaked issuer key, or
move to a new format without every firm restarting at once.

**One mechanism.** Trust edits already had offline signatures, serials, a check by every validator, endorsements and a barrier in the window
of open slots. An amendment is one more kind of edit, and the protocol's version is one more field of the charter. Voting on upgrades
inside the agreed value, as Stellar does, would have put a second mechanism on every ledger's path.

| Question | Chosen | Instead of |
| --- | --- | --- |
| How does a wallet know what asset 2 is? | The header has the rulebook's hash, so seals prove it. It costs 32 bytes a header, and no hashing until it changes | A node's word: a liar could pass a worthless asset off as dollars on a valid receipt |
| Is `missing_issuer` still final? | No. The payment waits, or expires | Judging a payment by the rules of one lifetime before its expiry. That keeps it final, but a stolen key would work 150 s longer |
| An edit checked under the old margins | Pending edits lapse when the charter changes | Binding endorsements to the charter too, which changes their format to spare an event that needs a quorum of admins |
| A batch with a payment that old nodes cannot parse | It cannot happen: later versions put their additions in an extension with a length | Making such a batch invalid before the upgrade. A liar's batch could then reach new nodes and not old ones, and old nodes could not read history as far as the ledger that tells them to stop |
| How does a new asset's issuer get its first input? | It spends an output of any asset, and gets it back | Minting a unit when the asset is added, which would be the one output with no payment behind it, for every index and checker to learn |

**What stays fixed.** The window bounds the votes that a node may have forgotten, and a node with an empty disk does not know which window
was in force. The lifetime bounds which ledgers could have applied a payment, so lowering it would let a node call a confirmed payment expired.

**A wrong guess.** The check for an unknown asset ran on every output. It is needless there: a payment that balances creates outputs only
of assets that it spends or issues. It now runs only on supply changes, so the common payment has one check fewer than before.

**Joint addresses** are the hash of a key set, shown only when it is spent from, so an output stays 42 bytes and payers need no change. Writing the
keys into the output would have changed every file of the store. Two things assumed that an input's owner is a signer. The index did, and showed
a spent joint output as held until the SDK's test caught it. So did both checks of an exchange, where a partner could have listed a key set with
the signer's key in it; they now refuse any key set.
