# Bug 538: a lone gateway took itself for a rival

**Who found it.** An independent test of suspected faults of gateways.

**How it showed.** Submissions reached the node 23 s late. The gateway failed `/ready`, and said to stop a copy that did not exist.

**The cause.** An append is given up after 20 s, and its id was forgotten. When it landed after all, it passed for another copy's.

**The fix.** The writer remembers the last 4,096 appends that it has released. One of those still beats the appends in flight, but counts as no loss to a rival.

**The cost.** 32 KiB of memory.

**The test.** `a_writers_own_late_append_is_no_sign_of_a_rival`, which fails with the old rule.
