# Bug 738: an archive cannot prove its last ledger

**Open.** No mend has been tried.

**Who found it.** An independent test of Trellis with proxies, databases and other services.

**How it shows.** An archive gives no receipt for a payment in its last ledger.

**Who is affected.** The archive of a node that was stopped just after that ledger.

**The cause,** by reading: a node logs seals only some time after their ledger, and a stop does not wait for that.

**The test.** `tests/open-bugs/connectors/bug_738_an_archive_cannot_prove_its_last_ledger.py`, which is expected to fail.
