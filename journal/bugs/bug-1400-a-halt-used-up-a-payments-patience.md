# Bug 1400: a payment that had waited through a halt failed at the restart

**Who found it.** The test of a proved restart under load, on a slower machine. It was never released.

**How it showed.** A running wallet with three live nodes got `Undelivered`, with the cause `Restarted`, for payments that the ledger had confirmed.

**The cause.** A wallet that lacks a restart could check no receipt, so it needed two nodes to agree. The first mend of [bug 1092](bug-1086-to-1094-ways-round-the-wallets-mends.md) made it give up on the
second after 10 s. But those counted from when the payment was first sent, so a halt used them up. The first node to confirm then ended the payment with an error, before a second was heard.

**The fix.** No timer decides any more. A seal is a validator's signed word, so seals of more firms than may lie are as good as that many nodes' answers. If a node repeats its answer and no other
contradicts it, the wallet follows that node's maps in a copy of its verifier, across any restart that so many survivors have sealed, and checks the receipt there. The copy is then dropped, so
`receipt` and `verify` still follow no restart that they were not given.

That also mends bug 1092, and half of [bug 1102](bug-1102-a-wallet-took-one-nodes-word.md): an only node can no longer make up a restart.

**The cost.** Three more requests for each payment, while a wallet lacks a restart and only one of its nodes answers. If the survivors are no more than the firms that may lie, a wallet with one node must be given the restart.
A proved restart always has more.

**The tests.** `tests/operating/a-wallet-pays-on-across-a-restart.test.js` holds payments of both wallets through a halt of 11 s. Before the fix, those whose second node was gone failed every time.
`tests/wallets/no_one_node_decides_an_answer.test.js` has the restart that is made up.
