# Bug 1023: a mended sector failed the audit

**Who found it.** An independent test of nodes under faults.

**How it showed.** A node mended a bad sector at the end of its index. The audit then failed its sound folder, for a ledger that it never had.

**The cause.** The mend writes a whole page, and the file's length was taken for the number of ledgers.

**The fix.** Blank entries in a last page that is whole do not count.

**What it costs, and what is left.** Nothing.

**The test.** `a_page_of_the_index_that_was_written_again_claims_no_further_ledger`, in `store`.
