# Bug 1049: a request whose credit was refused looked paid

**Who found it.** An independent test of the back office.

**How it showed.** The lists of requests and holds showed an allowed and a refused payment alike.

**The cause.** They ignored `locked`.

**The fix.** Such a row says that a review has locked the money.

**The cost.** None.

**The test.** "a page from before a credit was refused" in `tests/compliance/pages_say_what_happened.test.js`.
