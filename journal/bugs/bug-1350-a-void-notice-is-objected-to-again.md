# Bug 1350: a void notice is objected to again and again (open)

**Found by** an independent test of keys and their recovery.

**How it showed.** After one notice, an idle gateway warns and appends every two lifetimes. `account show` has an open entry, as for a live notice.

**The cause.** The void entry stays until it expires, and both look only at the number of open entries.

**The fix.** None. Remembering that number would miss a second notice which comes as the first expires, and a needless append is far cheaper than that. The test is expected to fail.

**The test** is in `tests/gateway/lost_and_replaced_keys.test.js`, and names this bug.
