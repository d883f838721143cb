# A back end from the book

Can a developer use payouts and the merchants' routes with only the book and `/openapi.json`? A model played that developer at `0a4c5419`, and read no source or tests.
It used a devnet of `networks/quick.toml` on SQLite, a client from `openapi-python-client`, and a receiver that checked signatures with `standardwebhooks`.

## What worked

- The client was generated with no warning, and read every reply that it got.
- Payrolls from CSV and JSON to three firms, with and without exchange: approval, retry, the report, an empty payer, and a partner that was down.
  One of 6,000 rows was paused at 2,643 and cancelled at 3,283, and the payer's balance agreed.
- Twenty odd or faulty files, such as spreadsheets make. Each was taken, or refused with its cause.
- A request paid from another firm with a quote, partial refunds, holds, searches, and 1,000 orders in bulk, sent twice.
- No webhook had a bad signature, and 3,294 paid rows made 3,294 events. Three receipts verified, an altered one did not, and all three firms reconciled.

## What it tripped over in the program

| Done | Seen |
| --- | --- |
| Erased the payee of a row with exchange within the firm | Her name stayed in the payer's payment, under `ivms101`, also if the order had not named her. A replay of webhooks sent it again |
| Paid another firm's request just after its expiry, on a quiet network | In three of four tries, `partner_unavailable` after 7 to 10 s. Sent again, it got `no_longer_open` |
| Rejected a completed payout that had failed rows | It became `cancelled`, so those could not be retried |
| Resumed a payout that awaited approval | Only its `version` changed, which voided the approver's |
| Answered 422 to a batch of 200 events | It was only down to 25 after 8 s, so good events waited with the bad one |
| Searched by reference | `/v1/incoming` missed a row from another firm's payout. A `Payment` shows no reference |
| Refunded too much | The message covered requests, holds and refunds at once, and gave no amount |
| Erased by phone number | The error explained how to write a phone number |

## What the book lacked

It did not say how to generate a client, or how to give a devnet's gateway a webhook and a second token. The model expected a refund in the buyer's asset,
a reference as text in an entry, and refused payouts among the refusals. The book now covers each of those.
