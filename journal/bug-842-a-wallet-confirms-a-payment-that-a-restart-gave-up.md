# Bug 842: a wallet confirms a payment that a restart gave up

**Open.** No mend has been tried.

**Who found it.** An independent test of the operators' tools.

**How it shows.** A wallet answers `confirmed` for a payment that the network has given up.

**Who is affected.** A wallet that paid in ledgers which an unproved restart lost.

**The cause,** by reading: `pay` returns any recorded outcome, and the journal knows nothing of restarts. A mend would ask a node again about
confirmations from before an installed restart.

**The test.** `tests/open-bugs/restarts/bug_842_a_wallet_confirms_a_payment_that_a_restart_gave_up.py`, which is expected to fail.
