# Bug 17: damage made the Rust wallet forget idempotency keys

**How it showed.** After one flipped bit between two records of the journal, ten invoices of 1.00 USD were paid 19.00 USD.

**The cause.** The database takes an entry that it cannot decode for a torn end, and cuts its log off there without a word.

**The fix.** The file `used-keys`, beside the database, has 16 bytes of hash for each key. An entry is synced after its record, and before
the payment is sent. A key that is listed and has no record is the error `Forgotten`. That holds however the record was lost, also with the
whole database, and other keys go on working. A folder of 0.1.0 gets its list at the first opening.

**The test.** `tests/wallets/a_key_pays_once.test.js`: the flipped bit, the sector of zeros and the lost database failed before, and pass
now.

**The cost.** One more sync for each group of new payments, and some tens of bytes of memory for each key. A forgotten key gives an error
and not its outcome, which must be looked up in the address's history.

**Not tried.** A count of records notices only a lost end, and would have to refuse the whole wallet.
