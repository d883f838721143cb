# Bug 425: a reply that was no verdict allowed a payment

**Who found it.** An independent test of the connectors.

**How it showed.** The screening service answered `{"verdict": {"allow": null}}`, and the payment was made.

**The cause.** serde reads a map with one key as an enum. It also reads a list as a struct.

**The fix.** `Screening::read` takes only an object whose `verdict` is a string.

**The cost.** Nothing.

**The test.** `tests/gateway/screened_payments.test.js`, which failed before.
