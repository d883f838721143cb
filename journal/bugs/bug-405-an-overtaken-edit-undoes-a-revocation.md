# Bug 405: a twin's overtaken edit undid a revocation

**Who found it.** An independent test of partners and tokens.

**How it showed.** Two twins were reloaded with different edits before either had the next ledger. The one that lost was restarted later. A revoked token then paid again, and a new limit was gone.

**The cause.** A gateway raised its file's `revision` before the log had the edit. The loser kept that number, and so passed for an edit of the winner.

**The fix.** The file gets its number only once the log has its edit. See [the options](../numbering-a-file-after-its-edit.md).

**What it costs.** The gateway writes its file twice for each edit.

**The test** is "a twin whose edit was overtaken does not undo a revocation when it starts again" in `tests/gateway/policy_has_one_owner.test.js`.
