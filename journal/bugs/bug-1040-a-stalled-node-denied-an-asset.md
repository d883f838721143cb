# Bugs 1040 and 1055: a stalled node made a wallet deny an asset

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A wallet's first node had been stalled since before an asset was added. Both wallets said that the network had no such asset.

**The cause.** The first rulebook with good seals counted, however old.

**The fix.** If that rulebook is over 10 s old, all the nodes are asked, and the newest counts.

**The cost.** Up to 2 s more in a stall.

**The test.** `tests/wallets/a_wallet_moves_on_from_a_stalled_node.test.js`.
