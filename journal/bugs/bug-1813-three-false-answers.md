# Bug 1813: three false answers of the API

**Found by** an independent trial as a new member.

| How it showed | The cause | The fix |
| --- | --- | --- |
| An allowed review's reason was that screening "has not answered" | That was the text for any review with no recorded reason | It is now only for one that still waits |
| An issuer of KES took a funding in USD, so a treasurer would wire the money | It checked only that the asset exists | It takes fundings and redemptions only in its own assets |
| The API could not find an incoming payment by its id | There was no route | `GET /v1/incoming/{id}`, and `reference` finds an id too |

The ledger names an asset's keys and no firm, so the first fix went by what the reserve had held. An independent test found that a partner could remit it 0.01 USD, after which an issuer of KES took fundings in USD.
Now the setting `reserve_assets` decides, which no partner can change. Requiring it would stop every issuer at its upgrade. So without it, a deposit, a transfer within the firm or a balance from 0.2.0 counts, and no remittance does.
Someone who finds the reserve's address in the ledger can still deposit a cent there, and only the setting ends that. An entry does not say whether its deposit was an issuance.

**What is left.** The firm records `awaiting_issuer` before it tells the issuer, so that webhook comes just before `rejected`, as for a used bank reference. Asking first would take a new question, and an older gateway refuses a whole message that has one.

**The tests** are in `tests/gateway/true_answers.test.js` and `a_cent_makes_no_issuer.test.js`, and failed before.
