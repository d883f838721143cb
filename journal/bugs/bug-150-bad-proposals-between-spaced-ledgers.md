# Bug 150: with ledgers 3 s apart, bad proposals cost up to 15.5 s

**How it showed.** At full size with `ledger_ms = 3000`, firms that proposed badly took the p99 to between 7.7 and 15.5 s. With version 0.1.0 it was 4.7 to 6.9 s.

**The mend.** The cause was not traced, because spaced ledgers [are gone](../one-pace.md). That charter now runs at the pace of any other.

**The tests** are `two_lying_leaders_in_a_row_leave_a_slot_within_two_seconds`, with one slot at a time, and its sibling with overlapping slots. The run at full size was not repeated.
