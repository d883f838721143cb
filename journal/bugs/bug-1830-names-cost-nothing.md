# Bug 1830: names cost nothing, and honest traffic ran out of them

**Who found it.** Two independent tests. One read 999 customers' whole names in 19 s through `/v1/firms/{firm}/payees/{payee}`, and paid nothing. An offer whose transfer was never initiated gave the name too.
The other used up the default `names_per_day` within a minute at 300 remittances a second, after which records said `(withheld)`.

**The cause.** One fixed number a day had to keep out a thief and let in a partner that pays thousands a second.

## When the name is told

| Option | Against it |
| --- | --- |
| Lower the daily limits | Honest traffic already reached them |
| Tell it at the offer, for a payee that this partner has paid before | An id or a number can pass to another person. Knowing that it has not takes another read, and most payees of a large scheme are new anyway |
| Send it with the offer's answer, under a key that the ledger reveals | The payee's authorization is on the ledger even if the sender never initiates |
| **Tell it once the remittance is paid** | The sender's reply waits half a round trip longer, and then for its write of the name, which used to overlap the ledger. If the payee's firm fails just then, the reply and the webhook wait up to 15 s, and the name is fetched later ([bug 1834](bug-1834-a-reply-lacks-the-payees-name.md)) |

Earlier senders already understand the answer `named_once_paid`. From a look-up they get `name: null`. The payee's firm keeps the names of the last 10 s in memory, so the answer reads no details from the database.
By default an offer no longer draws on `names_per_day`, which saves two reads, and a transaction for a new payee.

The question about the payee is held until the remittance is paid, and is now the usual case. Two gateways of one partner could fill all its 128 places with those, and hold up its offers. So up to 512 of them wait apart. That was found by reading.

A firm that sets `names_per_day` still counts at the offer, since the record's hash is fixed there. An unpaid offer then uses up only that partner's own names.

## The limits

At 3,000 remittances a second, each with a look-up, the limit of 100,000 look-ups lasts 33 s. With 2% of numbers mistyped, that of 1,000 unpaid payees lasts 17 s. It also counted look-ups and offers that were just about to be paid.
Defaults large enough for that would let any partner try a whole country. So each default grows with what the partner has paid, by 20 look-ups, a fifth of a miss and two requests a remittance. Those ratios are estimates, from no real traffic.
A task counts paid remittances once a second, beside the payments' path.

## Wrong names

An independent test found, by reading, that honest senders ran out of guesses. A partner's payees share 2^20 counters of ten wrong names, and a second form beside the right name counted as one.
After 3.7 million such payees in a day, about 1% of remittances would get `too_many_look_ups`. Names beside a right one now count for nothing, since the answer does not say which was right.
They still need room among the ten, so a partner can search no more names for the right one than before. `guesses.rs` has the tests.

## What is left

- The smallest payment buys a name. `names_per_day` bounds that, at the price of `(withheld)`.
- An offer that names the right beneficiary confirms it for nothing. A partner gets ten wrong guesses for each customer in a day.
- Payees still share those counters. By calculation, once one partner has given a gateway 3.7 million wrong names in a day, in offers that were declined, 1% of its remittances with two forms of a name are refused.
  At 3,000 a second all day, that takes 1.4% of offers with one wrong name each. More counters would cost up to about 64 bytes each for every partner.
- Masked names by id now come under the limit of 100,000 look-ups, like those by number. They were under that of 1,000 unpaid payees.

**The tests** are in `tests/gateway/names_are_paid_for.test.js`.
