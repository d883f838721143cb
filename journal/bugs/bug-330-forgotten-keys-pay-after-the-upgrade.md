# Bug 330: keys that an image had forgotten paid after the upgrade

**Who found it.** It was a known issue. An independent test of a gateway's operation reproduced it.

**How it showed.** An old gateway with no funded beacon was put back from an image, and upgraded with no doubt. A key that had got `unpaid: true` then paid, and a confirmed key paid twice.

**The cause.** The old program told an image by a witness in the machine's memory, and asked an operator if it had neither that nor a beacon. The upgrade read only the marks on the disk, which an image puts back too.

**The fix.** The upgrade judges as the old program did. A witness that has seen later books is a sign of loss, which brings a key prefix. With no witness and no funded beacon, the books are in doubt. The operator must then say whether they are the newest (`--newest-books`) or went back (`--restored-books`, which brings a prefix).

A prefix for every firm without a beacon would need no such word. But it cannot be undone, and every such firm would have to change its back end, though few were restored.

**If the operator is wrong.** An operator may say `--newest-books` of an image, and a machine that was restored with its memory has its old witness. There are then three kinds of forgotten key:

| The key had | What shows it |
| --- | --- |
| Paid, from a customer whom the image has | The upgrade finds a payment that its books did not make, as it always did |
| Paid, from a customer whom the image lacks | Nothing at the upgrade, since an old payment bears no mark of its firm. But `import --sweep`, which gives that customer its money back, now looks at the history of its addresses first. If one that the base lacks has signed a payment before the base, the books get a key prefix then. The signature is checked, so no node can force a prefix on a firm |
| Been refused | Nothing. A refusal without a beacon left no trace outside the lost books, so such an image and the newest books are the same in every byte, and so is the ledger. Only a prefix for every firm without a beacon would help |

A prefix that comes late would have given a treasury order's payment a second key. So that key stays without the prefix once it has an answer, and no key is decided while a prefix is in flight.

A customer of the second row can also be created again by a `PUT`, or by an import that sweeps nothing. So each creation makes the same check first, unless the books have a prefix or `init` has noted the seed as new.
If no node gives the history within 2 s, the customer is created, and checked once a node does. Refusing it would stop every firm that lists no node with indexes.

**What is left.** The third row, and an old key that comes with new money before any node has given that history.
Two mends of the latter were weighed, and not built. Refusing the creation while a node that may have the history is silent would stop sign-ups at every upgraded firm, in each outage of that node. Holding back the payments of unchecked customers needs their list in the writer, and would never end at a firm whose nodes have no indexes.

**What it costs.** A firm with no beacon whose machine has started since its old gateway stopped needs one more command. With an older seed, a new customer takes one question to each node, and one more for each address. `import --sweep` reads the base again if any address has ever paid.

**The tests** are "books from an image of their machine are in doubt" in `tests/releases/checked.test.js`, and the last four of `tests/gateway/a_used_seed.test.js`.
