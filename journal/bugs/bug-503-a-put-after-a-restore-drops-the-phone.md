# Bug 503: a PUT after a restore dropped the phone number

**Found by** an independent test of the books.

**How it showed.** A `PUT` or an import gave only the name of a customer whose details were lost. A payment to her number then got a final `unknown_customer`.

**The cause.** The lost contact was taken for an empty one.

**The fix.** The number and the name are each lost or known. See [lost and erased details](../lost-and-erased-details.md).

**What it costs.** A contact with only one of the two takes about a thousand hashes to make. For one in 1,024 contacts that 0.2.0 wrote, each field is still misjudged.

**The test** is "stay lost as far as a PUT does not give them", in `tests/gateway/lost_or_erased.test.js`.
