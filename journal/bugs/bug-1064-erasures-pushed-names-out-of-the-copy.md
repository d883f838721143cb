# Bug 1064: erasures pushed other names out of the copy

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** After 40 erasures, a copy of 16 MB had lost an import of 1.4 MB.

**The cause.** Each erasure blanked the import's batch and appended it again, until the file was full.

**The fix.** A batch is overwritten in place. One that has grown is appended with room to spare.

**The test** is `many_erasures_in_one_batch_push_nothing_out`, in `crates/gateway/src/database/spare/tests.rs`.
