# Bug 532: wallets showed another network's balance

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** The second listed node is of another network, and the first stops. `wallet balance`, `wallet history`, and the SDK's `balance` and
`incoming` show 777,777 USD of that network.

**The cause.** Both wallets checked the genesis at the first node that answered, and believed the other nodes unchecked. A key has the same address on
every network.

**The fix.** A node names its network in the header `Trellis-Network` of every reply, and the one function through which each wallet makes requests
refuses any other. Checking each node once was the other option. It misses a URL that later leads to another node.

**The cost.** About 80 bytes a reply over HTTP/1.1, and one byte over HTTP/2. A node of release 0.2.0 sends no such header, so it is not found out.

**The test.** `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`, which fails on release 0.2.0.
