# Bug 637: a stalled firm never learns its partners new key

**Open.** No mend has been tried.

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it shows.** A node stays at `STARTING`.

**Who is affected.** A stalled firm that was off while its partner replaced a key, if every peer that it knows has since started from a snapshot.

**The cause,** by reading: a change of keys is kept only by nodes that applied its ledger.

**The test.** `tests/open-bugs/ledger/bug_637_a_stalled_firm_never_learns_its_partners_new_key.py`, which is expected to fail.
