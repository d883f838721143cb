# Bug 116: two equal orders became one payment, and both were told "confirmed"

**Mended** for `pay`. For drafts it is made unlikely.

**How it showed.** It was found by reading. In the test, `trellis wallet pay` paid 1.00 USD under each of three idempotency keys, through a node that lacked the newest ledgers.
All three were confirmed, and the payee had 1.00 USD. The SDK did the same if its wallet was opened again in between. Two equal drafts from a joint address did it through a node that did not lag.

**The cause.** A payment's id comes from its contents, and the idempotency key is not among them. The same order, outputs and close time give the same payment, and the network rightly says that it is confirmed.
A wallet remembers its spent outputs only while it is open, and the `trellis` program opens it anew for each payment. It takes a node for stalled only after 10 s. A draft remembers nothing.

**The fix.** The journal also keeps each confirmation under the payment's id. A wallet that has made such a payment again takes its inputs as spent and its change as its own, and chooses anew.
A draft has no journal, so its expiry gets a random part. The second of two equal drafts is then rejected, as it would be for another amount, since it spends the same outputs.

**The test.** `tests/wallets/two_keys_are_two_payments.test.js`. All four failed before, and pass.

**The cost.** A journal has one more small record for each confirmed payment, under `confirmed/ID` in the SDK, which also waits for one more write. No format changed.
A draft of the `trellis` program ends up to a sixteenth of the lifetime sooner.

**What is left.** At the default lifetime, two equal drafts from one ledger are still the same payment once in 9,000 times, or in 18,000 with the SDK. They then show the same id. A reference of its own for each rules that out.

**Not tried.** A hash of the key in the reference would change what payees see, and leave no room for theirs.
