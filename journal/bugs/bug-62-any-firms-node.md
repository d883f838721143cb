# Bug 62: a gateway could not follow the node of a firm that it does not rely on

**How it showed.** An outer firm's gateway followed such a node, and posted nothing.

**The cause.** A validator sends most of its seals only to its near audience. So that node never held, on any one ledger, the seals that
the gateway's firm needs, and the route for seals asked no peer.

**The fix.** `/v1/ledgers/{sequence}/seals?gather=true` has the node ask its peers, as it does for a receipt. It answers at once with what
it has, and leaves the judging to the reader. A gateway sends that for its newest header after 250 ms without a proof, and then looks at the
last four that it asked for. New books had the same fault when they proved their first ledger, and now gather too.

**The test.** `tests/gateway/any_node.test.js` failed before and passes now. No test covers the new books.

**What it cost.** Such a gateway posts 250 ms and a round trip between nodes later than others. Each gathering is a message to every validator,
within the node's existing limit of one in 20 ms. A node of 0.1.0 ignores the parameter.

**Attempts that failed.** None.
