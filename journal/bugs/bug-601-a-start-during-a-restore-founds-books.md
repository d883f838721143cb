# Bug 601: a start during a restore founded a second set of books

**Found by** an independent test of the books.

**How it showed.** The database had two heads, and the gateway gave `try_later` for good.

**The cause.** No head meant a new firm.

**The fix.** Books are founded only in a database that has no tables, or that is whole and has no head. Otherwise the start waits, and logs which table it lacks.

**What it costs.** See [tallies and admission](../telling-whole-books-from-half-a-restore.md).

**The test** is "a gateway that starts while a backup of this release is loaded founds no books, and waits", in `tests/gateway/half_restored.test.js`.
