# Bug 1812: an import took what a spreadsheet had made up

**Found by** an independent test of typed and saved files.

**How it showed.** An import made customers called `1042.0` and `Total`, and took `NULL` and `#N/A` for names. In a payout, a row of totals used its key up with `unknown_customer`, and `“Rent, Jan”` became a note and a reference.

**The fix.** Each is an error with its line. Such an id is taken if the customer exists, so a firm that really has one creates it once through the API. Quotes could not be the way out, since many programs quote every text.

An independent test found that `#NUM!`, `#NULL!` and `#SPILL!` were still taken for names, since a list lacked them. A formula's error is now told by its shape: `#`, no small letter, and `!` or `?`.

**The tests** are in `tests/gateway/files.test.js` and `payout_files.test.js`, and failed before.

**Other forms of a file.** Of 122 variants of two payouts, as spreadsheets and people save them, 71 ordered the right total, 51 were refused with their cause, and none was misread.
