# Bug 823: new validators never seal what they left out

**Open.** No mend has been tried.

**Who found it.** An independent test of the ledger's rules and the node's API.

**How it shows.** Old receipts stop verifying, and no node can make new ones.

**Who is affected.** A network in which validators with new keys have left out old history, so that too few can seal it.

**The cause,** by reading: a validator seals only headers that are in its folder.

**The test.** `tests/open-bugs/trust-edits/bug_823_new_validators_never_seal_what_they_left_out.py`, which is expected to fail.
