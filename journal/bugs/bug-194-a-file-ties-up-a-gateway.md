# Bug 194: one CSV file could tie up a gateway

**How it showed.** By reading. The reader of sheets was written for an operator's own files, and payouts then gave it to any token with the scope `pay`. Its cost was not bounded by a file's size in two ways.

- Each row was filled up to the width of the first line, unnamed columns included. A file of 3.5 MB, with half a million such columns and as many short rows, had no answer after 70 s. Its thread goes on when the client leaves.
- The limit of 1 MiB was on lines, but a quoted line break lets a row go on. A row of separators takes 32 times its length in memory, which for the largest request would be 8 GB. We tried only 2 MiB, which was taken.

**The mend.** Unnamed columns after the last named one are dropped, and a row must already have a cell for each of the rest. The limit is now on what the parser may read for one row.

**The tests** are two of the cases of "a bad row, file or request is named, and moves nothing" in `payouts.test.js`.
