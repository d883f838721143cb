# Bug 1045: a payer's statement lacks the reference of another firm's request

**Who found it.** An independent test of the back office.

**How it showed.** A customer paid a request of another firm, and her camt.053 statement had no `Ustrd` for it.

**The cause.** Only the payee's books have the reference. The QR code lacks it, and so does the answer to an offer.

**It is open.** Nothing was built. Asking for it before each such payment adds a round trip, and a wait for a partner to a key that has its answer. The right place is that answer, but both firms must then hash the same details, which changes the messages between partners.

**The test.** "the payer's statement has the reference" in `tests/compliance/pages_say_what_happened.test.js`, which is expected to fail.
