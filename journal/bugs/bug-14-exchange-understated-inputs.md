# Bug 14: a node that understated an input made an exchange give it away

**How it showed.** A node listed a desk's output of 1,000,000.00 KES as 9.00. Its operator then traded with the desk, and paid itself the
difference.

**The cause.** A signature covers an input's number and not its amount. Alone, a wrong amount only unbalances the payment. With a second
party, that party can balance it.

**The fix.** Both sides of an exchange prove the owner, the asset and the amount of each of their inputs before they hand out their leg
(`sdk/src/origins.ts`). The proof is the receipt of the payment that made the output, or a chunk of the genesis. The wallet knows which
payment made its own change. For any other output it searches the headers by `output_count`. After a lie it lists its outputs at the next
node.

**The test.** `tests/wallets/a_node_cannot_take_the_money.test.js` failed before, and passes now. It attacks the side that offers. The other
side calls the same check.

**The cost.** One receipt for each payment whose outputs an exchange spends, and up to about 30 small requests to find one that another
made. An exchange now needs a connection that can verify receipts, so after a restart of the network it needs `restarts`. An output whose
ledger no node can read cannot be exchanged until it has been paid to oneself.

**Not tried.** Refusing the other side's outputs in the asset that the wallet gives would pass the test, but a node can also list an output
under the wrong asset.
