# Bugs 130 and 131: each customer has one address, and a pile of outputs (open)

**Ended** by [the switch to accounts](../the-switch-to-accounts.md). The rest of this entry is about the gateway before that.

**How they showed.** Trellis was tried as a mobile-wallet company would use it, with 53,000 customers at four gateways.

- **130.** A shop got 5,933 payments, held 17,926 USD, and could not withdraw 1,000. A payroll split its employer's one output into 9,696. Each receipt is an output, and a payment spends at most 127.
- **131.** One cent to each of 3,000 phone numbers took 20 s. Each reply gave the payee's name and address, and any node then gave that person's balance and statement. References within a firm are on the ledger in the clear. A name that was blanked stayed in 8 rows.

**The cause.** The gateway keeps a key and a set of outputs for each customer, on a ledger that every member reads.

**No patch was tried.** Merging outputs would mend 130 alone. With [settlement accounts](../settlement-accounts.md) a firm has one balance on the ledger, and its customers appear only in encrypted records, which ends both. The gateway does not use them yet.

**The tests** are in `tests/gateway/known_issues.test.js`, and are expected to fail.
