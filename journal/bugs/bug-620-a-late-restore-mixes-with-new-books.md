# Bug 620: a late restore mixed with new books

**Found by** an independent test of suspected faults.

**How it showed.** A database was emptied under a running gateway, and a plain dump went in 15 s later. The gateway gave `try_later` for good.

**The cause.** The gateway had made new tables after 10 s, and the dump's rows went in among its own.

**The fix.** The triggers refuse a dump's rows while the database is admitted, and the error says to restore with `--clean`. The gateway goes on from the ledger.

**What it costs.** The names in that dump are missing until it is restored properly.

**The test** is "no backup is mixed into books that a gateway has founded in an emptied database", in `tests/gateway/half_restored.test.js`.
