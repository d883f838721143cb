# Bug 1147: a restore renews a partner's allowances

**Who found it.** A reading of the documents and the journal.

**How it showed.** After a restore, a partner could try as many numbers again on the same day.

**The cause.** The counts are only in the database, and those of wrong names only in memory.

**It is open.** Nothing was built. Keeping them in the ledger takes a new kind of record, and a ledger for each look-up. Taking the allowance for used up after a restore would stop remittances to new payees for a day. A partner can cause neither a restore nor a restart.

**The test.** "a restore gives a partner no new allowance" in `tests/gateway/allowances.test.js`, which is expected to fail.
