# An account is a party

## The problem

A trial as a new member pooled all its customers in one, since their balances were in its own core ledger. Every sender then had one pseudonym,
500 wrong numbers of one closed a corridor for all, and a payment from the pool to the pool left no entry. And `partner_unavailable` left a key open for ever, so the core
could never release the money that it had reserved.

So records must name an account, and an order must end. What version 1 logs decided must not change, and an order without an account must cost what it did.

## Where the account goes

| Option | For an account's order | For other orders | Why not |
| --- | --- | --- | --- |
| `Extended(record, extras)` and a table of extras, as designed on paper | A row more to write, and to read wherever a payment, an entry or a refund is shown | A miss in that table wherever they are shown | Each rule that compares two customers must remember to compare the extras too. The design listed three such traps |
| The id `pool/account`, as plain text | Nothing | Nothing | A stolen seed can have written such an id in version 1, which would then post differently. And the compiler cannot tell a party from a customer |
| **A type, `Party`** | About 2 bytes for the pool, whose name is spelled once an append, and 8 for the deadline | No byte and no row. 8 bytes of memory for each party | Chosen |

The first two were not built, and these sizes are counted from the encoder, not measured.

In Borsh a party is one string, with a control character before the account. No id could ever have one, so all old bytes mean what they meant, and pinned rows and receipts keep their hashes.
An append of version 1 with an account was unreadable, and `Record::since` keeps it so. The compact form uses a text's head that no text has.

`Order.payer == payee` now compares parties, so the three traps closed with no new code, and a refund finds its account in the credit that it returns.
The type has no `Display`, so the compiler listed each place that had to choose between the customer and the party.

The one new table is each account's spending for the day. Entries, refusals and payouts have a column `account`, with indexes that leave other rows out.

## `too_late` is recorded

The design answered `too_late` with no record, since no ledger after the deadline can pay. That holds for the request, but `unpaid: true` speaks of the key.
The same key with a later deadline could still pay, and a review would have stayed bound to a request with no answer. As an ordinary refusal it is the same after any restore, and ends the reviewer's work.
It needs no witness, since time only goes forward. It costs one ledger, and counts toward the budget of refusals: after a stall, a firm learns of at most 8,192 in 10 s, and the rest get `try_later`.
The statement's `through_ms` has no such bound.

An order that was decided just in time, and reaches a ledger too late, is `expired`. Both answers mean that the core releases the money.
An open review does not put the refusal off. It stays in the queue, and allowing it pays nothing.

## Smaller choices

- **The pool is in the policy.** An account's order is not screened and has a limit of its own, so a token that could make up accounts for any customer would get past both. The writer checks the pool, as it checks tokens.
- **Only an account's order takes a deadline.** For any other deal it was a contradiction in version 1, and still is.
- **A payment request stores no name.** The core is asked, as for any offer, so the record needs no hash of details.
- **A payout's rows have no deadline.** Cancelling the payout ends them.

## What was wrong at first

- A lapsed transfer went on counting toward its payer's limit, as it does for customers. With deadlines, lapses are common, and a silent partner used up the limit. An account now gets that back.
- A refund names no account, so an erasure missed its `originator` in the audit log. The entry now says whose it is.
- A reader of the code found that an order to an account of the same firm kept its number and name in the audit log. An erasure now begins with the numbers in `inquiries`.

## What is left

- An erasure knows only the numbers for which the core has named the account. One that the core only ever refused stays in the audit log. One that has passed to another account is erased from that one's audit entries too.
- No list can be searched by account. The statement has it in every line.
