# Bug 28: a restore forgot the day's spending

**How it showed.** `what_was_paid_since_the_backup_counts_toward_the_daily_limit` said "she paid 16 of 10".

**The cause.** Only the gate counted spending, and forgotten payments do not pass it.

**The fix.** The transaction that clears the alarms adds that day's unknown spends to each customer's spending. It holds both locks, and
comes after any rescan has corrected the amounts. Nothing shows which token asked, so they also count for every token that has a limit.

**Tests.** That test failed before and passes now. The outside check's `limits` no longer excuses a restored firm.

**What it cost.** A token may have less left on that day than it should. Migration 0070 adds a partial index, and so reads the entries once.
