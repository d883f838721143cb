# Bug 309: a held remittance paid a number's next holder

**Found by** an independent test of dealings between firms.

**How it showed.** A number changed hands while a remittance to it waited for an approver. The new holder was paid, at a partner and within the firm.

**Cause.** A review remembers its payee only for a plain payment. No partner may hear of an order before its verdict, so a remittance's payee was first looked up afterwards.

**Fix.** The offer says when the order was held, or when its payout was ordered if that needed an approver. A contact's details now say when they were written, and the payee's firm declines if that is later. A plain payment gets the same check if its payee's id is made of the number. We did not use the ledger of the profile's last change, since an unchanged `PUT` and a change of seed both move that. Demanding a token or a beneficiary would have refused orders that work today.

**Cost.** A corrected name also declines such an order. Changes that an earlier release wrote have no time, and pass. Each remittance to a number takes one more read.

**Test.** `tests/gateway/the_right_payee.test.js`: "a held remittance is declined if its number changes hands meanwhile, and only then", and the next, for payouts.

**After a restore.** The [spare copy](../the-spare-copy.md) keeps the time. If that is lost too, the firm sends the details again, and nothing is left to show that they are the same. We tried three ways to date them:

| Their time | What came of it |
| --- | --- |
| None | New holders were paid |
| That of the ledger which recorded the lost ones, unless the books have seen the number given up since (bug 1003) | A new holder who had another number was still paid, if both holders' details were lost and the number moved only as they were sent again |
| **The present, as for any change** | Chosen. No new holder is paid |

We first rejected the last, since it declined an approved payout's rows in the campaign of restores, and listed what was left as a limit. But the books, the ledger and the request are the same whether the number has moved or not. So a gateway that pays the honest case
also pays the stranger. Only a trace of the number in the ledger could tell them apart, and no erasure would reach it. The time is part of the details, so those that are already written decide as they did.

**What that costs.** After a loss of both the database and the spare copy, an order to a number is `declined` if it was held before its payee's details were sent again, though the number may not have moved. So are such rows of a payout with an approver. They move no money, and must be ordered anew.
The campaign of restores now allows that for just those rows.

The tests are "a held remittance pays no new holder of its number…" in `tests/gateway/details_outlast_a_restore.test.js`. The last of them paid the new holder before.
