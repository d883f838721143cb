# Bug 1327: pruning could empty the spare copy

**Found by** an independent test of restores, rebuilds and erasures.

**How it showed.** With `spare_megabytes = 5`, the copy went from 4.5 MB to nothing, and a restore lost a name.

**The cause.** A pruning took 64 batches, whatever their size.

**The fix.** It takes only as many as the limit needs.

**The test** is in `crates/gateway/src/database/spare/tests.rs`, and names this bug.
