# Bug 316: a point between thousands paid a thousandth

**Who found it.** An independent test of payouts.

**How it showed.** A spreadsheet in German saves twelve hundred as `1.200`. A file with that amount paid 1.20, and the payout was `completed`.

**The cause.** An amount's last zeros are dropped before its decimals are counted. So `1.234` was refused as too fine, and `1.200` passed.

**The fix.** In a file, one to three digits with a point and exactly three more are a *doubt*, in `amount` and in `min_received`. The error names the line and both spellings.
An asset with three or more decimals is usually written that way, so for it the doubt arises only if the file's separator is no comma.

A doubt is not a fault of form, since those are found before the key is looked at. A key that had paid would then get `bad_request`, and its rows could not be put back after a restore.
So the file is read as before, and the doubt is given only if the present books have nothing under the key.

Amounts in JSON stay as they are. Programs write those, and one that prints a column of three decimals follows the guide.

**The cost.** A program that writes files with three decimals for an asset of two must write two or four.

**The test.** `tests/gateway/payout_files.test.js`, whose tests of doubtful files failed before.
