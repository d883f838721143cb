# Bug 116: two equal orders became one payment, and both were told "confirmed"

**Mended.**

**How it showed.** It was found by reading. In the test, `trellis wallet pay` paid 1.00 USD under each of three idempotency keys, through a node that lacked the newest ledgers.
All three were confirmed, and the payee had 1.00 USD. The SDK did the same if its wallet was opened again in between. Two equal drafts from a joint address did it through a node that did not lag.

**The cause.** A payment's id comes from its contents, and the idempotency key is not among them. The same order, outputs and close time give the same payment, and the network rightly says that it is confirmed.
A wallet remembers its spent outputs only while it is open, and the `trellis` program opens it anew for each payment. It takes a node for stalled only after 10 s. A draft remembers nothing.

**The fix.** The journal also keeps each confirmation under the payment's id. A wallet that has made such a payment again takes its inputs as spent and its change as its own, and chooses anew.
A draft has no journal, so it lists one more key set, of a random key that does not sign. That set spends nothing, and the reference stays as it was given. The second of two equal drafts is then rejected, as it would be for another amount, since it spends the same outputs.

**The test.** `tests/wallets/two_keys_are_two_payments.test.js`. All six failed before, and pass.

**The cost.** A journal has one more small record for each confirmed payment, under `confirmed/ID` in the SDK, which also waits for one more write. No format changed.
A draft is up to 43 bytes longer, and never of format 1. `wallet sign` shows only the key sets that the signers can meet, but an older program shows the random one as a joint address.

**A first attempt** gave a draft's expiry a random part. Two equal drafts were then still one payment once in 9,000 times, and a ledger could take a draft up to 9 s before its `--delay-minutes` were over.
The last two tests fail with it.

**An attack on the mend,** by reading, found no more in `pay`. A caller's key cannot be `confirmed/ID`, since the SDK puts `order/` before it. After a crash between the two writes the payment is sent again, with its inputs reserved, as
are those of any that is pending. Each round of choosing anew marks inputs as spent, so no listing makes it endless. Issues, freezes and both sides of an exchange take the same way.
A gateway holds a payment's inputs in its books, and takes the expiry from its own clock.

**An attack on the random set,** by reading, found nothing. `wallet sign` hides a set only if the listed signers cannot meet it. The id covers that list, and the ledger asks no less, so a hidden set spends nothing.
The ledger has no rule on the order or number of sets, and the largest draft uses a third of the extension's bytes. Receipts, statements and indexes name only sets that are met, and a gateway takes the payer from the signers.

**What was left.** Two journals for one key could still make one payment of two equal orders. That is [bug 140](bug-140-a-stale-journal-paid-again.md), whose mend replaced the choosing anew.

**Not tried.** A hash of the key in the reference would change what payees see, and leave no room for theirs.
