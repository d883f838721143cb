# Bug 101: lost ledgers are repaired one at a time

**Still open. No fix has been tried, and it has no test yet.**

**How it showed.** In the outside check, a running node lost a segment of its log, its outputs and a part of its index of ledgers. It then repaired 16 ledgers a second, and had not confirmed a payment after 30 s.
That was on a busy machine, and a repeat with the same seed on a quiet one held. No answer was wrong. At that rate, 100,000 ledgers would take 100 minutes.

**The cause,** by reading. Without the index, a ledger's hash is known only from the header after it. `recovery/repair.rs` asks for one such ledger, and then waits 50 ms before it looks for the next. The node does not serve while outputs are missing.

**What to try.** Ask for a run of earlier ledgers, as for a gap that a snapshot has left.
