# Bug 736: `account open` hid whose key had opened the account

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it showed.** `account open` is run again, as it advises after an unclear answer. It says "rejected" to the holder who has the account, in the
same words as to one who lost it to another key.

**The cause.** It printed the ledger's `already_done` without looking at the account.

**The fix.** It reads the account, and succeeds if that has the mandate's key.

**The test.** `accounts_work_on_real_nodes` opens each account twice.
