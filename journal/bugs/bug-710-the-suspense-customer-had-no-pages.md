# Bug 710: the suspense customer could not be opened

**Who found it.** An independent test of the back office.

**How it showed.** Its page, its entries and its statement got 400.

**The cause.** Only two routes of the API made an exception for its id.

**The fix.** Pages and statements find it by the same function as those routes.

**The cost.** None.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
