# Bug 533: the SDK passed an altered gateway receipt

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** The amount in a gateway receipt's `record` is changed. `network.verify` passes it. `trellis wallet verify` refuses it.

**The cause.** It ignored the field `record`.

**The fix.** It follows the record's path to the append's root, and refuses a deal that came after its deadline, as `trellis wallet verify` does.

**The test.** `tests/wallets/a_valid_receipt_is_true_throughout.test.js`, which fails on release 0.2.0.
