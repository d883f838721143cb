# Bug 408: a struck partner stayed a partner

**Who found it.** An independent test of partners and tokens.

**How it showed.** A file with a lower `revision` lacked a partner. The log said `reloaded`, and the partner still read names.

**The cause.** The guide says that a newly written file which only takes tokens or partners away is recorded. The code allowed that only for tokens, and let partners in by the log alone.

**The fix.** Partners are treated like tokens. Such a file is recorded, and a gateway turns away any partner that its own file lacks.

**What it costs.** A folder that is restored without its files' times strikes the partners that were added since.

**The test** is "a partner that a reload has added is waited for, and a master copy with an older revision strikes it" in `tests/gateway/policy_has_one_owner.test.js`.
