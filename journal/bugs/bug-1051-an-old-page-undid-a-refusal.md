# Bug 1051: an old page undid a colleague's refusal

**Who found it.** An independent test of the back office.

**How it showed.** One officer refused a held deposit. Another pressed Allow on a page that still showed it as waiting, and the money was spent.

**The cause.** A refused credit may be allowed later, and the form did not say what its page had shown.

**The fix.** Only the card of a refused credit can allow it. From any other, the verdict has the premise that the review is not refused, which the writer checks.

**The cost.** None. The API is unchanged.

**The test.** "a page from before a credit was refused" in `tests/compliance/pages_say_what_happened.test.js`.
