# Bug 1104: `wallet connect` took a firm that does not exist

**Who found it.** An independent test of the operators' tools.

**How it showed.** `--firm West` said "relying on West". No receipt could be had afterwards.

**The cause.** Any quorum convinces a reader whose firm is not in the map, which a firm that joined late needs for older maps.

**The fix.** `connect` follows the map to its end, and saves nothing unless the firm is there. It skips the check if it cannot follow the map, since a restart can be installed only in a wallet with settings.

**The cost.** One more reading of the map's changes.

**The test.** `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`.
