# Bug 318: a ditto mark swallowed a row

**Who found it.** An independent test of files and connectors.

**How it showed.** Two lines in a row had the note `"`. The second became the first one's note, so its payee was not paid, and the payout was `completed`.

**The cause.** To CSV, the two marks are the quotes around one cell. A note may have no line break, but the cell was trimmed first, and its break was at its start.

**The fix.** A cell is a [doubt](bug-316-a-thousands-point-paid-a-thousandth.md) if its opening quote could be a whole cell, and it holds both a line break and the separator. That is in `sheet.rs`, so it binds every file that the gateway reads.

**The cost.** None that is known. An address of several lines in a list for `reconcile` is still read.

**The test.** `tests/gateway/payout_files.test.js`, whose tests of doubtful files failed before. `files.test.js` has the case for an import.
