# Bug 1102: a wallet took one node's word for a final answer

**Who found it.** A reading of the known limits against the promises.

**How it showed.** A node could say `confirmed` of a payment that it dropped, or `rejected` of one that it kept, whatever other nodes the wallet had.

**The cause.** The first final answer ended the race between nodes.

**The fix.** `confirmed` needs a receipt, or else two nodes. A failure needs one node more than the safety margin. Any quorum's seals count, so that a wallet pays on while its own firm is stalled.

| Other ways to prove a failure | Why not |
| --- | --- |
| The page of spent bits, under a sealed header | A new route, and every rejection would wait 75 s for its expiry. It proves nothing if all the inputs are spent |
| Spend one input to oneself, and get that receipt | A frozen key cannot, which is the commonest cause of an expiry. Nor can a draft's sender |

**The cost.** One receipt for each payment. A node now keeps the trees of four recent ledgers, so that it hashes each once. [Bug 1101](bug-1101-a-restored-journal-paid-again.md) has the times for a network that carries only that wallet. Ledgers that others have filled cost more, and were not measured. A failure waits while only one of several nodes can be reached.

**The test.** `tests/wallets/no_one_node_decides_an_answer.test.js`.

**What is left.** An only node is believed when it reports a failure, and that test is expected to fail. It [can no longer make up a restart](bug-1400-a-halt-used-up-a-payments-patience.md).

No prompt answer can be proved. The node holds the signed payment, and can pass it on at any time until its expiry. After that, a proof is possible, by the first row of the table or by reading every ledger of the
payment's lifetime, which at 10,000 payments a second is 750,000 payments for each rejection. Either would make every rejection take 75 s. Neither has been built.
