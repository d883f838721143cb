# Bug 510: a copy that lagged refused a remittance for good

**Found by** an independent test of dealings between firms.

**How it showed.** A new customer got a final `unknown_payee`, and one whose block was lifted got `declined`.

**Cause.** A refusal to a partner makes no record, so the ledger's conflict check could not show that the books were behind.

**Fix.** After a refusal the gateway waits for the present, and judges again if the payee's row has changed. Judging every refusal twice would have used allowances and screened twice. Waiting before the allowances are checked would have told a partner, by the delay, which numbers are customers'.

**Cost.** A refusal takes one more ledger. In a stall the sender gets `partner_unavailable`.

**Test.** `tests/gateway/partners_in_the_present.test.js`: "a copy that lags declines no remittance to a payee who can be paid".
