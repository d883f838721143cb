# Bug 1151: a partner's unpaid offers hold up a payment request

**Who found it.** A reading of the documents and the journal.

**How it showed.** A partner that knows a request's id keeps offering to pay it, and never does. Other payers wait, and may be told to try again. With eight offers always waiting, another payer waited 5 s in one run, and then paid.

**The cause.** A request can have one authorization at a time, or it could be paid twice. Each lasts 5 s, and the partner always has the next offer waiting.

**It is open.** Nothing was built. The writer would have to remember whose authorization of a request has lapsed, and let others go first. A merchant can make a new request, or strike that partner.

**The test.** "a partner's unpaid offers" in `tests/gateway/remittances.test.js`, which depends on a race, and may fail.
