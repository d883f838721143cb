# Bug 737: the path in a node's URL was dropped

**Who found it.** An independent test of Trellis with proxies, databases and other services.

**How it showed.** A node's URL such as `http://proxy/test`. The wallet pays at the root of that host, and a gateway follows it. There is no warning.

**The cause.** The Rust client kept only the scheme, the host and the port.

**The fix.** It refuses a URL with a path.

**The test.** `tests/operating/ordinary-mishaps-lose-nothing.test.js`, which fails on release 0.2.0.

**The other half.** `trellis wallet` pays at the nodes that `wallet connect` saved, and did not read `TRELLIS_NODE`. It now pays nothing while that variable has a path, or names a node
that answers for another network. That costs one request, of at most 2 s. Paying at the named node instead would have left the wallet with one witness.
The test is in `tests/wallets/a_wallet_pays_what_it_was_asked_on_its_own_network.test.js`.
