# Bug 323: another network's node made a restored wallet pay again

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** A cleared journal, a listed node of another network, and a short outage of each node in turn. The SDK says `insufficient`, and then
pays the lost key again at its own node.

**The cause.** Both wallets checked the genesis at the first node that answered, and believed the other nodes unchecked. A key has the same address on
every network. The foreign node's ledger number was noted as checked, which hid the true history.

**The fix.** A node names its network in the header `Trellis-Network` of every reply, and the one function through which each wallet makes requests
refuses any other. Checking each node once was the other option. It misses a URL that later leads to another node.

**The cost.** About 80 bytes a reply over HTTP/1.1, and one byte over HTTP/2. A node of release 0.2.0 sends no such header, so it is not found out.

**The test.** `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`, which fails on release 0.2.0.
