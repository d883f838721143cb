# Bug 1103: one node could stop a wallet until `resume`

**Who found it.** A reading of the known limits against the promises.

**How it showed.** A node made up a payment in the history, or offered a spent output as the baton. A kill in a rush, or a lapsed offer, also stopped new keys for up to 94 s.

**The cause.** One node's word counted as a lost payment. The waits came from leases.

**The fix.** An unknown payment without a receipt is dropped if another node's whole history lacks it. A spent baton is given up if every node's history is whole and clean. [Bug 1101](bug-1101-a-restored-journal-paid-again.md) removed leases.

**The cost.** The order that carried a false baton is rejected. An only node can still stop its wallet, as it can by silence.

**The test.** `tests/wallets/no_one_node_decides_an_answer.test.js`.
