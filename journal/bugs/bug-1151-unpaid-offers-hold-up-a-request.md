# Bug 1151: a partner's unpaid offers hold up a payment request

**Who found it.** A reading of the documents and the journal.

**How it showed.** A partner that knows a request's id keeps offering to pay it, and never does. Other payers wait, and may be told to try again. With eight offers always waiting, another payer waited 5 s in one run, and then paid.

**The cause.** A request can have one authorization at a time, or it could be paid twice. Each lasts 5 s, and the partner always has the next offer waiting.

**The fix.** A partner's next offer for a request reaches the writer only once its last authorization has ended. Whoever else waits is then ahead of it. See `partner_api/turns.rs`.

**The cost.** Another payer still waits for the open authorization, which takes up to 5 s. Each twin keeps its own turns, so a partner that calls two can make that 10 s, and the payer may have to send its request again.

**The test.** "a partner's unpaid offers" in `tests/gateway/remittances.test.js`. It makes ten offers a second, which before the fix kept the other payer out for the whole two minutes.
A second test gives that payer only one request. It depends on a race, so it is marked as one that may go either way.
