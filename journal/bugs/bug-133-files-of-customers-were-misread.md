# Bugs 132 and 133: files of customers were misread in silence

**How it showed.** `import` took the header `id,Phone,Name`, exited with 0, and stored no phone or name. Under `accepts remittances`, `false` became true. It refused `FALSE`, semicolons and tabs,
and its errors named no line. `reconcile --customers` said that the books matched, while 50.00 was missing, if an id had a space beside it or the file was empty.

**The cause.** Each command handed the file to serde, which passes over unknown columns and takes a missing one for "not given". Ids and phone numbers were checked only as each 5,000 were written,
and by `reconcile` never. A key follows from the id, so a misread id gives another address, and that one is empty.

**The mend.** One reader, `sheet.rs`, serves both commands and keeps each row's line. An import checks the whole file, and every phone number against the books, before it writes.

| Option | Why not |
| --- | --- |
| One transaction for the whole import | On SQLite it would keep the running gateway from writing until a million rows were in. Checking first gives the same for every fault of the file. A database that fails halfway leaves a part, and running it again is safe |
| Guess the encoding | A wrong guess stores a wrong name for good. The error names the line, and says to save as UTF-8 |
| Add the `+` that a spreadsheet dropped | `2025550101` may lack its country too |
| Take rows with too few cells | A file that was cut off in a phone number looks the same |
| Let a file move a number between customers | The result would depend on where the file is cut into transactions |

**What the first mend missed.** It blamed a title above the header on the header's cells. And the CSV library ends an open quote at the end of the file, so one in a column that `reconcile` passes over
would have swallowed every later id. Both are now refused by name.

**What stays.** A spreadsheet that saves the id `0042` as `42` has written another valid id. Nothing can notice that, so the guide says to format the column as text.

**Tests.** `tests/gateway/files.test.js`, on both databases.
