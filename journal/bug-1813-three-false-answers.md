# Bug 1813: three false answers of the API

**Found by** an independent trial as a new member.

| How it showed | The cause | The fix |
| --- | --- | --- |
| An allowed review's reason was that screening "has not answered" | That was the text for any review with no recorded reason | It is now only for one that still waits |
| An issuer of KES took a funding in USD, so a treasurer would wire the money | It checked only that the asset exists | It takes fundings and redemptions only in assets that its reserve has held |
| The API could not find an incoming payment by its id | There was no route | `GET /v1/incoming/{id}`, and `reference` finds an id too |

The ledger names an asset's keys and no firm, so the reserve is the only evidence that needs no new setting. An issuer that mints only once it has an order must fill its reserve once beforehand.

**What is left.** The firm records `awaiting_issuer` before it tells the issuer, so that webhook comes just before `rejected`, as for a used bank reference. Asking first would take a new question, and an older gateway refuses a whole message that has one.

**The tests** are in `tests/gateway/true_answers.test.js`, and failed before.
