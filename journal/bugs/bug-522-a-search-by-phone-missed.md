# Bug 522: a search by the payee's phone number missed

**Who found it.** An independent test of the back office.

**How it showed.** A payment that named its payee by id was not found by that payee's number.

**The cause.** The number was compared only with what requests had said.

**The fix.** A search also looks for the id of the customer who has the number.

**The cost.** None.

**The test.** `tests/compliance/pages_say_what_happened.test.js`, which failed before.
