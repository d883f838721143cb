# Bug 416: a receipt showed other customers' payments

**Who found it.** An independent test of the clients.

**How it showed.** Up to 42 of a customer's 80 receipts for payments within the firm held the payee, amount and reference of another customer's payments to a wallet.

**The cause.** A receipt holds its whole append. The records in it are encrypted, but the steps are not.

**The fix.** A payment within the firm shares no append with a request that has a step. See `Queue::take_group`. Receipts of earlier payments cannot change.

**The cost.** Up to twice as many appends when both kinds come together. They are signed in the same turn, so no payment waits for another ledger.

**The test.** `tests/gateway/screened_payments.test.js`, which failed before.
