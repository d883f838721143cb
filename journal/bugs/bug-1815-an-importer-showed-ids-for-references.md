# Bug 1815: an importer labelled a statement's lines with ids

**Found by** an independent test with the camt parser of Odoo's community, which prefers `AddtlTxInf` to `Ustrd`. A line read `pay_41f0…` in place of the invoice's number.

**The fix.** The id is in `Refs/TxId`. That holds 35 characters and the id has 36, so it goes without `pay_`.

**The test** is the last in `tests/gateway/true_answers.test.js`, which failed before.
