# Bug 737: the path in a node's URL was dropped

**Who found it.** An independent test of Trellis with proxies, databases and other services.

**How it showed.** A node's URL such as `http://proxy/test`. The wallet pays at the root of that host, and a gateway follows it. There is no warning.

**The cause.** The Rust client kept only the scheme, the host and the port.

**The fix.** It refuses a URL with a path.

**The test.** `tests/operating/ordinary-mishaps-lose-nothing.test.js`, which fails on release 0.2.0.

**What is left.** The first case still fails in one half, for another cause. `trellis wallet` pays at the nodes that `wallet connect` saved, and does not read `TRELLIS_NODE`.
`tests/open-bugs/connectors/bug_737_a_nodes_path_is_dropped.py` shows that, and is expected to fail.
