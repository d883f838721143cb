# Bug 21: the SDK rejected a true receipt

**How it showed.** A ledger applied a payment of format 2 with an empty extension. `trellis wallet verify` accepted its receipt, and the SDK
threw.

**The cause.** The protocol reads an extension that does not decode as empty lists. The SDK took it for a malformed payment.

**The fix.** The SDK reads it as empty lists too, in formats 2 and 3. It keeps the bytes in `oddExtension`, so that the payment encodes to
the same id.

**The test.** `tests/wallets/the_sdk_reads_what_is_there.test.js` failed before, and passes now.

**The cost.** None.
