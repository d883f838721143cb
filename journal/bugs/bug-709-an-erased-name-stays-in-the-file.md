# Bug 709: an erased name stayed in SQLite's file

**Found by** an independent test of partners.

**How it showed.** No row had the name, but the file had it seven times.

**The cause.** SQLite only marks deleted space as free, and its log keeps older pages.

**The fix.** `secure_delete` is on, and an erasure empties the log before it is answered. That was not enough: of 4,000 erased customers among 6,000, five numbers and no names were left. SQLite leaves copies when it moves keys between pages, so an erasure also builds the two indexes of numbers anew. We did not repeat that large run.

**What it costs.** Each erasure reads the personal details once, while writes wait. What 0.2.0 deleted stays until a `VACUUM`. A table's pages could keep such a copy too, though we saw none. Only a `VACUUM` rules that out.

**The test** is "no byte of an erased name or number stays in SQLite's files", in `tests/gateway/lost_or_erased.test.js`.
