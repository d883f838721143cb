# Bug 540: a receipt with a misspelt record was valid

**Who found it.** An independent test of faults that readers of the code had suspected.

**How it showed.** `record` is renamed and changed, and a false `amount` added. `wallet verify` says `valid`, and exits with 0. It prints no amount.

**The cause.** Both readers ignored fields that they did not know.

**The fix.** `trellis wallet verify` refuses a field at any depth that it would not write itself. The SDK refuses one at the top level.

**The test.** `tests/wallets/a_valid_receipt_is_true_throughout.test.js`, which fails on release 0.2.0.
