# Bug 1303: details that were sent again declined a held remittance (open)

**Found by** an independent check of recorded requests.

**How it shows.** A payee's firm has a copy on another database, which lacks a customer's details. The back end sends them again, unchanged, to the copy and then to the original. A held remittance to that number is then declined. No money moves.

**The cause,** by a reading of the code. The copy's record has a new hash, so the original deletes its details. When they come again, that counts as a change, as after any loss. The refusal says that the number may have changed hands, and why.

**What was weighed.** Nothing was built. Details that are sent again can have another number, so taking them for the same would let a held remittance pay a new holder (bug 309). Keeping the replaced details would not show enough: they say who had the number before the lost change, and a remittance may have been held after it, while another customer had the number.
It would take a list of each number's tenures in the details, for a refusal that needs two databases and moves no money.

**The test** is in `tests/gateway/details_outlast_a_restore.test.js`, and is expected to fail.
