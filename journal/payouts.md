# Payouts

## The problem

A firm that tried `5c0b2fb9` paid a payroll of 50,000 with a loop of its own, in 110 s. It had no total to check or approve, could not pause, and could not list the 507 rows that failed.

We read what peers offer. PayPal's Payouts has one idempotency key for a batch, a status for each item, and a sender's reference on each. Wise's batch groups have up to 1,000 transfers, a version that an update must name, and
statuses for a cancellation that is under way. Stellar's Disbursement Platform takes a CSV file, and pauses, retries and exports. We took all of those. Mojaloop's bulk transfers, from memory, send one message to each payee's firm
and get a result for each transfer, which remittances that share a message already give us.

## A row is an ordinary order

| Option | For | Against |
| --- | --- | --- |
| One transfer for a thousand rows at a firm | Far fewer records and open transfers | A second protocol between partners, and second forms of screening, refunds, receipts and the travel rule. One stale number changes the sum, so it takes a round of questions first. Not built |
| **Each row goes by the call that a back end would make** | No rule can be bypassed, and whatever speeds up payments speeds up payouts | A row costs as much as a payment |

A row's idempotency key names its payout, its number and its attempt, with a separator that is not ASCII. A field in the key would be tidier, but the text already travels everywhere: through a review that is allowed days later,
through a cancellation's refusal, and into webhooks. No header can carry such a key, and bodies and forms are [checked for one](bugs/bug-193-a-form-passes-for-a-row.md).

A retry could have been a new payout of the failed rows. But then nothing in the books would stop two retries from both paying. So the books keep each row's attempt, at 5 bytes a row and a thousand to a database row,
and a retry only raises one counter.

## A pause needs two records

One record is not enough. Appends in flight name each other, so the ledger takes them in any order, and a row can be accepted after the pause was answered. Making the pause wait for rows in flight would
need some memory of the wish to pause, which a twin lacks. So the pause stops new rows at once, and a fence follows, whose append names none that has rows. Without the fence's wait,
`no_row_that_was_in_flight_is_accepted_once_a_payout_has_stopped` fails.

## Rows and restores

Rows have phone numbers and notes, so they are personal details of the payer, and the record has only a hash. We considered putting them in the log under a key that can be erased. But a restore would lose that key as it loses the rows,
and every member would store 100 MB for each large payroll. So books that lack the rows say so and wait, and the same request puts them back.

The first draft kept rows within the firm as they were written. Erasing a payee then left the number and name in the employer's file, and a number that changed hands after the approval redirected a salary.
Such rows are now tied to customers' ids when the payout is ordered. The writer cannot check a million numbers again, so an empty record first proves that the books are not behind. That costs one ledger. It also means that lost rows
cannot be put back once one of those numbers has changed hands.

## Money is checked and not set aside

Setting the total aside would stop a payroll from being left half paid. It would also lock a payer's money for as long as an approver or a dead partner takes, and limits and blocks could still stop it halfway.
So whatever would refuse every row pauses the payout instead. Failing those rows would be slow too: a payer may have 256 refusals recorded in 10 s, which is 11 hours for a million.

## What failed

- **A crash in posting.** Once ledgers were posted in memory, a payout could be loaded and its part not. The row read as new, was counted twice, and a subtraction overflowed before posting could ask for the part. Tests on whole books cannot show that.
  One of three runs of the API's tests did. A rule must get to its end on any mix of loaded rows.
- **`text/csv` in the OpenAPI document.** The Python generator refuses it, so the document says `application/octet-stream`, and the gateway takes both.

## Yielding to other payments

A priority in the writer would guard one queue. Rows also queue at the nodes, at the desk and at each payee's firm. So a window for each firm follows the rows' own delay, as TCP Vegas does.

- The first rule scaled the window by (usual time + 100 ms) / present time. With ledgers of 0.8 s, that would take about 30 rounds to open. It now grows up to fourfold while it sees little delay.
- A window at its least took the present time for the usual one. With three firms, each took the others' queue for the network's delay: "usual" crept from 260 to 429 ms in one run. It now waits 10 s before it believes that.
- A window that kept the path full never learned that the network had become quicker, and in its unit test stayed 570 ms late. It now starts small again every 64 rounds.

The delay that it aims for trades the payout's time against other payments' waits. These are from `node gateway/payout_load.js`: 50,000 rows to new payees at three firms, on PostgreSQL, with no delay between nodes.
Each is one run, and the two ran side by side on 24 otherwise quiet EPYC cores.

| Target | From the upload to the last row | p99 of other payments, from about 120 ms | p99 of other remittances, from about 133 ms |
| --- | --- | --- | --- |
| 100 ms | 10.1 s | 216 ms | 318 ms |
| 250 ms | 8.0 s | 309 ms | 472 ms |

The goal was 10 s, so we chose 150 ms, which those runs did not try. On four busy cores, a target of 1 s paid 30,000 rows in 15 s and not 27, and other payments' p99 was 2.5 s and not 0.7.

The window does not see the queue of webhooks. A back end that takes them more slowly than rows are paid gets other payments' events late too.

## Each route

These are single runs of the same script, with the whole network on four cores that other work was also using. The million rows went to 60,000 payees.

| Seconds | 1,000 rows | 1,000,000 rows |
| --- | --- | --- |
| Order it in CSV, and in JSON | 0.13, 0.10 | 21, 13 |
| Pay it all | 1.0 | 900 |
| The list, the payout, or its page | 0.015 at most | 0.009 at most |
| A page of rows, and one for a status that no row has | 0.009, 0.002 | 0.006, 0.21 |
| The report | 0.02 | 15 |
| Approve, resume or retry | 0.04 | 0.06 |
| Pause, and cancel | 0.11, 0.14 | 0.25, 0.35 |

The payer's gateway held at most 472 MB. Other payments' p99 was 0.46 s during those 900 s.
