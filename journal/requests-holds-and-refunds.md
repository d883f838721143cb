# Payment requests, holds and partial refunds

**The problem.** In a trial as a new wallet company, a shop's invoice was paid twice, since its number was only a detail of a remittance. A refund took no amount, and a purchase within the firm had none.
Nothing reserved money, and neither incoming payments nor refused keys could be listed. Pix's charges and TigerBeetle's pending transfers were the models.

## One kind of record for two things

A request and a hold both name a payee and an amount, are paid at most once, and end by hand or by time. So both are an `Intent`, of which a hold also has a payer. They share
a table, an `Ending`, an event and the check in the gate. Paying one is an ordinary deal that names it, so blocks, limits, freezes, screening and approvals needed no new code. Between firms, the payee's
books decide: they authorize one transfer for a request at a time, and others wait for its result. The record that was called `Hold`, an order that waits for a review, is now a `Referral`.
The API's `held`, and the screening verdict `hold`, are released and stay.

## Expiry

A payment is decided on one ledger and lands in a later one, which may be past the expiry. These options were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| Go by the time of the decision | A resting network closes no ledger for 8 s, and a stalled one for longer. A request could be paid that long after its time |
| End the whole append with the request | One buyer who pays in the last moment voids 300 other payments, and can do so again and again |
| Have posting expire rows by itself | It reads rows only by their keys, so it would need a calendar of its own |
| **Posting lapses a late deal,** as the ledger lapses a late transfer. An authorization ends with its request | Chosen. A loop records each `Ending` later, which only frees the money and sends the webhook |

The first version gave such a deal its append's id as `ledger_payment`. The campaign's check called that a false webhook, and was right: any node would have given a receipt for an expired payment. It now gets an id that no ledger has.

## What a hold promises

A card authorization is checked once, and its capture is then sure. Here that would let seven days' limits be captured on one day, and pay a payee who has been blocked since. So both pass the whole gate, and only the capture
counts toward limits. The price is that a large hold needs an approver twice. A hold for another firm's customer was left out: its payee would be a personal detail that a restore can lose.

## The QR code

It has the firm and the request's id, which is a keyed hash. An amount or a name in the code could be forged by a sticker, so the payer's firm asks for those, and then states the amount that it pays.

## Refunds

A refund used to take a claim that only one deal could have. A claim now counts how much has been used, at both firms, so no table was added, and a base's claims count as used up.
Refunds of one payment go one at a time. Without an amount a refund is for the whole, and not for the rest: the rest depends on which copy of the books is asked, and a review is bound to one amount.
A credit that was refused in review goes back only whole, since its review locks all of it or none.

## Indexes

Requests, holds and refusals have tables of their own, so a plain payment writes to no new one. Entries got one partial index, which only a credit with a reference enters; its cost was not measured. The sender's firm got none.

`node gateway/merchant_routes.js COUNT [SQLite]`, in `tests/`, has that many customers, and as many requests, holds, credits and refusals. One shop has a tenth. These are medians of five, in ms, from one run each on a busy machine with the files in memory.

| | 1,000, either database | A million, PostgreSQL | A million, SQLite, at first | And now |
| --- | --- | --- | --- | --- |
| Make, pay, cancel, hold, capture, void, refund | 30 to 41 | 28 to 30 | 28 to 33 | 31 to 43 |
| Read or scan one | 2 to 4 | 1 to 2 | 2 to 3 | 1 to 2 |
| Requests or holds by one filter | 2 to 4 | 2 to 4 | 3 to 571 | 1 to 5 |
| The same by two | 2 to 3 | 2 to 3 | 459 to 550 | 1 to 609 |
| The newest incoming payments | 5 to 8 | 5 | 1,828 | 3 |
| Those by customer, reference or day | 1 to 4 | 2 to 4 | 2 to 4 | 2 to 4 |
| The shop's of five days ago | 4 to 5 | 24 | 61 | 57 |
| Those from a firm that sent none | 1 to 2 | 65 to 108 | 118 to 150 | 135 to 390 |
| Refusals | 1 to 4 | 2 to 3 | 1 to 3 | 1 to 2 |

SQLite has no statistics, and took the index on time for every filter until each index gave the whole order. With two filters it can still take the worse one, such as a payer who has all million holds.

## What the tests can catch

Seven rules were removed in turn. The random schedules failed without five: the reservation of an intent in flight, the bound on refunds, the lapse, the cut of an authorization, and the money on hold. A scripted test caught the part of a refused credit.
No test noticed the loss of the wait for an open transfer, without which a rival is refused although that transfer may yet fail, so a scripted test now asks for it. The campaign's sales also found [bug 192](bugs/bug-192-quotes-and-a-change-of-seed.md).
