# Bug 1125: a retry paid a number's new holder

**Found by** an independent test of payouts, and reading its first mend.

**How it showed.** A row of an approved payout was declined since its number had changed hands, and a `retry` then paid the new holder. After a `retry` before the approval, one lapse did the same.

**The cause.** Any retry counted as a new decision to pay, and turned off the check of bug 309. But it covers all failed rows at once, and needs no approver.

**The fix.** The check stays on for every attempt, unless an earlier one found that nobody had the number.

**What it costs.** A row whose payee has only corrected its name must be ordered in a new payout.

**The test** is "a retry, before the approval or after it…", in `tests/gateway/the_right_payee.test.js`.
