# Bug 725: a retried row fails at its first lapse (open)

**Who found it.** An independent test of payouts.

**How it shows.** After two retries, a row whose transfer lapses fails as `expired`, where a new row would be tried again. It has moved no money, and one more `retry` pays it.

**The cause.** Posting counts retries and lapses in one number.

**What was weighed.** Nothing was built. Counting them apart changes posting, so rebuilt books would reopen failed rows of completed payouts, and pay them. Nor can the gateway retry such a row by itself: the record retries all failed rows,
also those that the firm has since ordered anew. A fix needs a new kind of record.

**The test.** `a_row_that_was_retried_is_still_tried_again_after_a_lapse`, which is expected to fail.
