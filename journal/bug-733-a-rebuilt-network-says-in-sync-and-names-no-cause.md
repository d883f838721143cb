# Bug 733: a rebuilt network says in sync and names no cause

**Open.** No mend has been tried.

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it shows.** No ledger closes, and the status says "in sync".

**Who is affected.** A network that was rebuilt from archives which lack its last ledgers.

**The cause,** by reading: the status has no words for a vote journal that is ahead of every copy of the ledgers.

**The test.** `tests/open-bugs/ledger/bug_733_a_rebuilt_network_says_in_sync_and_names_no_cause.py`, which is expected to fail.
