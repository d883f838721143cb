# Bug 519: searches of the audit log missed entries

**Who found it.** An independent test of the back office.

**How it showed.** A customer's id found no verdict on it. `unblock ann`, `block +1 202 555 0171` and `12025550171` missed, and `allowed review` found a refusal.

**The cause.** A verdict's entry named only its review. A spaced number was read only as a whole search. A word matched every choice of its phrase.

**The fix.** A verdict's entry has its customer. Numbers are read anywhere in a search, also without the plus. A word of one choice leaves out entries that made the opposite one.

**The cost.** Verdicts that were logged before this change still lack their customer, since the log cannot be altered.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
