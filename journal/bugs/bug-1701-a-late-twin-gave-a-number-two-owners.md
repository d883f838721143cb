# Bug 1701: a late twin gave a phone number two owners

**Found by** an independent check of clients' requests against the promises. No release had [the spare copy](../the-spare-copy.md).

**How it showed.** One twin gave Ann a number. The database went back to before that, and that twin started late. Meanwhile a token with the scope `pay` gave Bob the number, as it may while details are lost. The twin then put Ann's details back, and both had the number. Payments and remittances to it went to Bob, and after a change of only his name they went to Ann.

**The cause.** Each of the two profiles had the hash of details with that number, and `holder_of` took the first in the order of the database's rows. A new name makes a new row. A copy of the gateway on another database can let two customers take one number too.

**The fix.** A number that several customers have is in doubt, as one that may be lost is. It names nobody, requests that use it get `try_later` and keep their keys, and no third customer can take it. That ends when the firm takes it from one of them. No record has a number, and posting reads none, so no entry of a log means anything else than before.

**What was rejected.** To let the later owner win. Details are dated anew with each name, so their dates do not say who got the number last. Nor does the gateway know whether the firm meant to move the number, or relied on `phone_taken`.

**What it costs.** Payments to that number wait for the firm, and no alarm tells it: only their error does. Until the late twin is back, and for 2 s more, they go to the customer to whom the firm last gave the number.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and names this bug. It failed before the fix.
