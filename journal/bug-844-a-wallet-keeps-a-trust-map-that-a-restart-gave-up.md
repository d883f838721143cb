# Bug 844: a wallet keeps a trust map that a restart gave up

**Open.** No mend has been tried.

**Who found it.** An independent test of the operators' tools.

**How it shows.** A wallet gets no receipt for a new payment.

**Who is affected.** One that followed a trust edit which an unproved restart gave up.

**The cause,** by reading: the saved chain of maps only moves forward.

**The test.** `tests/open-bugs/restarts/bug_844_a_wallet_keeps_a_trust_map_that_a_restart_gave_up.py`, which is expected to fail.
