# Bug 630: skipped ledgers of settlements never came

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** After 88,200 transfers were authorized in a row, a node that started from a snapshot never got the ledgers that it had skipped.

**The cause.** Each bound on ledgers added up their batches and left out their results, which can be eight times as long. A reply then passed the 52 MiB of a message, and the asker ended the link.

**The fix.** `Ledger::size` is the encoded length. Replies, downloads, replay, the cache of last ledgers, scrubbing and the archive's bundles all use it.

**The test.** `replies_fit_in_a_message`, in `replica`.
