# Bug 803: a hold's key lost its answer when a number moved

**Who found it.** An independent check of clients' requests against the promises.

**How it showed.** A hold named its payer by a phone number, which later went to its payee. The same request and key then got `bad_request`. So did the payment of a request.

**The cause.** The check that payer and payee differ went by today's holders, and came before the key was looked at.

**The fix.** If such a request names a number, it first looks for the key's answer in books that are present.

**The cost.** One ledger for that error.

**The test.** `tests/gateway/the_present.test.js`, which failed before.
