# Bug 1209: retired keys fool a reader that has only the genesis

**Open.** No rule of the reader can mend it.

**Who found it.** The review behind `SECURITY.md`.

**How it shows.** Whoever collects a quorum's worth of retired validator keys can seal any ledger. A reader that has not verified the map which retired them accepts it.

**Why no reader can tell.** Take two networks with one genesis. In the first, no key is ever retired, and the validators seal a payment. In the second, all keys are retired, and a thief
uses them to seal the same bytes. A reader with only the genesis, and only the thief to ask, sees the same in both. It must accept the first, so it accepts the second.

| Way out | Why not |
| --- | --- |
| Give each new reader a recent map | That is what `trellis wallet connect` does, if it names an honest node. It moves the trust, and cannot be checked either |
| Let a map expire | The thief seals a renewal too |
| Keys that erase their past | The thief of a retired key can still sign for any later time |

None was built. Destroy a key when you retire it.

**The test.** `nor_do_retired_keys_count_for_a_reader_that_has_only_the_genesis`, in `ledger`, which is expected to fail.
