# Bug 23: a wallet's folders and joint keys were not synced

**How it showed.** It was found by reading. A power cut could lose a new key, the keys of a joint address, or the whole record of payments.

**The cause.** The files were synced, but not the new folders above them. The list of a joint address's keys was not synced at all.

**The fix.** `folders::make_durably` syncs each folder on the path. The list is written aside, synced and renamed.

**The test.** `tests/wallets/a_wallets_folders_outlast_a_power_cut.test.js` notes the program's calls of `fsync`. Its three tests failed
before, and pass now. No real power cut was tried.

**The cost.** A few syncs of folders whenever a wallet is opened.
