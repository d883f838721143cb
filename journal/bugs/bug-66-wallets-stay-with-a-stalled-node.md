# Bug 66: wallets stayed with a stalled node

**How it showed.** With a stalled node first on the list and three that ran, neither wallet paid within 60 s. The SDK read old balances, and
drafts had old expiries.

**The cause.** A stalled node answers at once, and so stays the favourite.

**The fix.** If a node's last ledger is over 10 s old, the wallet asks all its nodes, for up to 2 s, and prefers the one with the newest.
Paying, drafting, and the SDK's `balance` and `isFrozen` begin with that. Both wallets' streams of incoming payments repeat it every 5 s
while nothing arrives.

**The test.** `tests/wallets/a_wallet_moves_on_from_a_stalled_node.test.js`. Its four tests with that node first failed before, and pass now
in under a second. That of the Rust `Incoming`, `a_stalled_node_hides_no_payment`, was written later, and fails with the fix taken out.

**The cost.** One more request for each `balance` and `isFrozen`. While the whole network is stalled, a waiting wallet polls all its nodes
in place of one.
