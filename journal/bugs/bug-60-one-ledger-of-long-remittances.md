# Bug 60: one partner could stop a gateway's books for good, with one ledger

**How it showed.** A partner announced 34,000 remittances with long details, within its share, and paid them all in one ledger. Every attempt
to post it took over 4 GB, and PostgreSQL refused a message of over 1 GiB.

**The cause.** A posting loaded every announcement, copied each into an event, and sent all events in one statement. It then sent the
announcements back whole, only to mark them as paid.

**The first mend** worked through a ledger's payments in parts of 4 MiB of announcements, and marked those as paid with an update of one column. The
books then went on, but only after 31 s, in which the firm's other payments waited. The details were still copied into each event, and at a firm that
screens into each review. On SQLite, that update also wrote each whole row again.

**The fix.** A posting neither reads nor writes a remittance's details. They are in a table of their own, `particulars`, which is written together with the
announcement. Events and reviews are stored with a bare entry, which is completed whenever it leaves the books (`books/particulars.rs`). A posting still
works in parts, now of 4,096 payments, all in one transaction.

**The tests.** `a_payment_does_not_wait_for_the_details_of_remittances_to_be_written` failed before and passes now. `particulars_hold_up_no_ledger.rs` counts
the pages that a firm which screens writes, and checks that every event, review and history still has the details. In `tests/gateway/poison.test.js` the
books went on after 4.6 s and peaked at 106 MiB, in one run at a load of about 100. Review had measured 4 s for as many remittances with short details.

**What it cost.** The first start copies the details of all announcements to the new table. A round of webhooks or reviews that has a remittance makes one
more query. In the events of remittances and their reviews, the fields now come in alphabetical order. A `review.held` or `review.refused` of a remittance has
another id than 0.1.0 gave it, which shows only if restored books report it again.

A ledger of 34,000 separate payments to customers still takes seconds to post, whatever they carry. The guide says so under "Floods".

**Announcements that are never paid** were still deleted by the posting at which they lapsed, with their details, and a partner can give all of its own one
expiry. A task of its own now deletes them, 128 at a time (`lapsed.rs`). `a_posting_does_not_wait_for_lapsed_announcements_to_be_deleted` counts a posting's steps,
and failed before. It costs each gateway one query a second.

**Attempts that failed.** None was run. A limit on each partner's unpaid bytes would shorten the pause, but would refuse announcements
that are within the documented share.
