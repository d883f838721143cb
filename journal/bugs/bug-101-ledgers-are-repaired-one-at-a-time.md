# Bug 101: lost ledgers were repaired one at a time

**How it showed.** In the outside check, a running node lost a segment of its log, its outputs and a part of its index of ledgers. It then repaired 16 ledgers a second, and had not confirmed a payment after 30 s.
That was on a busy machine, and a repeat with the same seed on a quiet one held. No answer was wrong. At that rate, 100,000 ledgers would take 100 minutes.

**The cause.** Without the index, a ledger's hash is known only from the header after it. The store named one such ledger, and the next only once that had come, 50 ms later.
If the loss was first met in its middle, finding its end took one scan, which is a second, for each ledger.

**The fix.** The store walks its index to the end of the lost run, and asks for up to 1,024 ledgers back from there, as for a gap that a snapshot has left. The next request follows each reply at once.

**The test.** `ledgers_that_are_lost_with_their_headers_are_asked_for_many_at_once` failed before, when the store asked for nothing at all in its first scan. The outside check's seed has not been run again.

**The cost.** No format changed. If only the index is lost, some ledgers may be fetched that its rebuilding would have found in the log. Like a gap, such a run waits while the node is far behind.
A fetched ledger comes without its commit certificate, as it always did, and takes the place of a record that may have had one. A peer that asks this node for that certificate must then ask another.
