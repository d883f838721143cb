# Bug 733: a rebuilt network said "in sync" and named no cause

**Who found it.** An independent test of the ledger's rules and trust edits.

**How it showed.** A network was rebuilt from archives that lacked its last ledgers. It rightly closed nothing, but the status said "in sync" and "casts none up to ledger 0".

**The cause.** Any validator that could not vote was said to have amnesia. This one had a whole vote journal, which was ahead of its ledgers.

**The fix.** `/v1/node` has `lost_up_to`, the last ledger that the journal shows to have closed. The status then says `LEDGERS MISSING`, and the restore names that ledger too.

**What it costs, and what is left.** The network stays halted until those ledgers are found, since they may hold confirmed payments.

**The test.** `tests/operating/an-archive-says-what-it-lacks.test.js`.
