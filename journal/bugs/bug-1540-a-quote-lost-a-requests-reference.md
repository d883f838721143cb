# Bug 1540: a payment with a quote lacked its request's reference

**Who found it.** An independent test of clients' requests.

**How it showed.** A customer paid a request of its own firm in another asset. The payment had no `details.reference`, and the payer's statement had no `Ustrd`.

**The cause.** The gateway fetched the reference only from another firm. But with a quote, a payment within the firm is a remittance too, and its entries have a reference of their own.

**The fix.** It also reads the reference from its own books.

**What is left.** A reference that `details` cannot hold, such as one with a tab, is still left off the payer's side.

**The test** is in `tests/gateway/remittances.test.js`, and names this bug. It failed before.
