# Bug 322: a restored wallet paid a key twice after a draft or a `resume`

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A restore while a payment is on a slow link, and one of the wallet's own drafts is confirmed. With `--resume`: a needless `resume`
after the backup. One key pays 100 USD twice. The nodes are honest and current.

**The cause.** Both made the journal forget its baton in every asset. The lost payment and the new one then had no input in common, so the ledger
applied both.

**The fix.** A baton is given up only when a node shows it spent, or not the wallet's. The Rust wallet reads the history once more after the batons,
from the same node, since a lost payment may spend one in between. The SDK reads the batons first.

**The cost.** A few more requests after a draft and at a `resume`.

**The test.** `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`, which fails on release 0.2.0.
