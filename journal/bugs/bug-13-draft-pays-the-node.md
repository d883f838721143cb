# Bug 13: a draft gave a signer's output to whomever the node named

**How it showed.** `wallet draft issue`, `freeze` and `thaw` spend one output of a signer and give it back. A node listed that output under
its own address, and got 10,000.00 USD.

**The cause.** The new output's owner came from the node's reply. Every signer also signed for every input, so the node could list one
signer's output as another's.

**The fix.** A draft takes only numbers and amounts from a listing. The owner and the asset are those that it asked about. Only the holder's
keys have a span over the inputs, so an output of another signer makes the payment void. The output that is given back is also proved by a
receipt, as in [bug 18](bug-18-cosigners-own-outputs.md).

**The test.** `tests/wallets/a_node_cannot_take_the_money.test.js`, and the last tests of `trellis wallet` in
`a_cosigner_keeps_its_own_money.test.js`. They failed before, and pass now.

**The cost.** A draft needs one receipt more, which takes a search of the headers.
