# Asking a firm's core, and giving it a statement

**The problem.** A member that tried Trellis with its own core ledger could send from one pooled customer, but nobody could pay its customers. Its back end was never asked who had a number,
its reasons for refusing were lost, and it had no single list to post from. A design on paper answered that. This entry has the gateway's side toward the core, and where it is smaller than that design.

## The calls

The core is asked only about a number or an id that no customer has, in one place, `partner_api/holders.rs`. What it finds goes through the same tokens, name checks and counts as a customer.
So a firm with no `[core]` gains no read and no row, and a partner needs nothing new.

**The allowance comes first.** The count of a partner's wrong numbers needs the answer, but a partner that may hear no answer must not keep the core busy. Reserving a place before the call would have been a commit for each offer.
Instead the count in memory is consulted and nothing is used up. Only if that says no is the database asked, which also lets through a payee that the partner has named before.

**A no counts as a wrong number,** since it names no account. Letting it name one would have been fairer to partners whose payees are often over their limits, at the price of a third kind of answer.
An account's erasure therefore leaves the number in the record of such a question, as it leaves any wrong number.

**A false token must not hear a reason.** An offer with a token skips the allowance, because its look-up was counted. With a false token and a huge amount, AM02 against `payee_changed` would have listed the firm's numbers for nothing.
So after a no, and only then, the gateway looks the number up and checks the token. Checking first would have doubled the calls of every good offer.

## Reason codes

| Option | Cost |
| --- | --- |
| A code in the refusal's record, as designed | Only for version 2 of the records, at the *payer's* firm. It also needs a field between partners, which an older payer drops |
| **The code in the message, in brackets** | No record and no message changes. An older payer's back end sees it too, and the codes of a firm's terms became a `reason` for nothing. A restore that loses the message loses the code |

## The statement

The design listed all the firm's entries. Only the pool's are the core's business, and those are already in the order of the table's primary key. All would have needed another index on the busiest table.

| Running balance | Cost |
| --- | --- |
| A column in each entry | Bytes in every firm's plain order, and a migration of all history |
| The balance now, less the sum of later entries | Each page reads the whole backlog, so catching up is quadratic |
| **In the cursor** | Only the first page sums anything. A page that reaches the end is checked against the books' own balance |

The cursor also has its last entry's close time and payment. If the books lack that entry, it gets `stale_cursor`. No table of given-up ledgers is needed, and a cursor outlasts a rebuild from an empty database.

Lines have no personal details. That spares a read for each, and no restore or erasure changes one. The core has had the sender's name in the offer.

**camt.053 is the pool's own `statement.xml`,** which now names accounts and references. It is not paged, and ends at 50,000 entries, so it serves only a small firm.

## The example core

It posts only from the statement, and takes a webhook as a hint to read it. Posting from answers and webhooks too would have needed three ways to tell a copy.
That gave one rule which the design lacked: an order whose deadline `through_ms` has passed, and that has no line, is unpaid. So even a `bad_request`, which decides no key, ties up no reserve for good.

**The first version lost money after its own restore,** as a reader showed, and the design's rules did too. Replaying the credit of an account that was opened after the backup, it found no such account and refunded money that the account had spent.
The sum of the accounts still matched the pool. A replayed line now goes to its own account whatever that looks like, and a return is debited where its credit went.

It is Python with no packages, to be read and copied. The devnet therefore runs it only with `--rail`. A core that was always configured and often missing would have turned the devnet's wrong numbers into `partner_unavailable`.

## What it costs

`workloads/scheme.toml` against `scheme-rail.toml`, in which the firm with 45% of the orders is only a rail. One run each, at a tenth of the rate (2,000 a second) with 40,000 customers, on ten cores of a crowded machine.
The lab's core answers at once, from the same machine, and reads the statement ten times a second.

| At the peak | Ordinary | Only a rail |
| --- | --- | --- |
| That firm's gateway, and its database, in µs for each of its own orders | 1,050 and 1,073 | 1,031 and 993 |
| p99 of remittances | 1.20 s | 1.19 s |
| The same for the worst firm, whose bound is 1.3 s | 1.34 s | 1.33 s |

So the two do not differ by more than the noise, and both missed that bound. Neither run broke a promise. The design's 5,000 offers a second were not tried here.
