# Bug 60: one partner could stop a gateway's books for good, with one ledger

**How it showed.** A partner announced 34,000 remittances with long details, within its share, and paid them all in one ledger. Every attempt
to post it took over 4 GB, and PostgreSQL refused a message of over 1 GiB.

**The cause.** A posting loaded every announcement, copied each into an event, and sent all events in one statement. It then sent the
announcements back whole, only to mark them as paid.

**The fix.** A posting measures the announcements that it may pay, and works through its payments in parts of 4 MiB of them. All parts are in one
transaction, so a ledger is still posted whole or not at all. It loads only unpaid announcements, and marks them with an update of one column.

**The test.** `tests/gateway/poison.test.js` passes: the books went on after 31 s, on a busy machine, and the gateway peaked at 143 MiB. Its
failure was seen in review, and was not run again.

**What it cost.** One more statement in a posting with over 256 references.

**What is left.** Those 31 s hold up the firm's other payments, once for each such ledger, because the events are still written in the
posting. Ending that takes events whose details are joined in when they are delivered.

**Attempts that failed.** None was run. A limit on each partner's unpaid bytes would shorten the pause, but would refuse announcements
that are within the documented share.
