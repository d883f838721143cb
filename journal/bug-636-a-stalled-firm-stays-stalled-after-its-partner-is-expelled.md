# Bug 636: a stalled firm stays stalled after its partner is expelled

**Open.** No mend has been tried.

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it shows.** A firm stays stalled, though the map in force gives it a quorum.

**Who is affected.** A firm that needed a partner which the others have since expelled.

**The cause,** by reading: its node still waits for the expelled node's word on the ledger that expelled it.

**The test.** `tests/open-bugs/ledger/bug_636_a_stalled_firm_stays_stalled_after_its_partner_is_expelled.py`, which is expected to fail.
