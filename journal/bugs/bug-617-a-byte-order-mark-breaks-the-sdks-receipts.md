# Bug 617: a byte order mark broke the SDK's receipts

**Who found it.** An independent test of the wallets and the SDK.

**How it showed.** Any one firm adds a watcher whose address begins with U+FEFF. The SDK proves no receipt and no rulebook, even once the watcher is
retired.

**The cause.** `TextDecoder` drops a leading U+FEFF, so the text no longer had its hash.

**The fix.** The decoder keeps it.

**The test.** `tests/wallets/a_valid_receipt_is_true_throughout.test.js`, which fails on release 0.2.0.
