# Bug 103: after a blackout, new payments waited behind its backlog

**How it showed.** All 137 nodes of `meridian.toml` lost power for 25 s at 6,000 payments a second (`workloads/peak-blackout.toml`). The payments that fell due
from 8 to 23 s after the start had a p99 of 27 s, and those of the next 20 s one of 6.3 s. The machine can confirm about 11,500 a second.

**The cause.** Some 200,000 clients tried again within 5 s, and nodes took them all on before any queue could show it. That was a true overload, unlike
[bug 77](bug-77-a-start-passed-for-an-overload.md). A node keeps its own quota for new payments first, but quotas are equal among firms. So the busiest firms refused new payments, while the others filled the ledgers with old ones.

**The fix.** After a stall of over 12 s, retries have a quota of their own, which starts small and grows only while checks keep up (`admission/backlog.rs`).

**The test.** `new_payments_do_not_wait_for_the_backlog_of_a_blackout_on_machines_that_have_little_room`. The p99 of its first ten seconds was 20.4 s without the fix, and 2.0 s with it.

**The cost.** The backlog itself goes a few seconds later, even on machines that have room for it: that test had 18,800 payments waiting after 18 s, where it had 11,400. A node that takes
1,400 retries a second among 130 validators needs about 7 s to get there. No format changed.

**What was set aside.** Giving new payments precedence over retries across firms in every overload. Clients say which is which, so a firm's fair share would rest on the word of the other firms' clients.
