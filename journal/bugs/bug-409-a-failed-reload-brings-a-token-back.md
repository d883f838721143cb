# Bug 409: a failed reload brought a token back

**Who found it.** It was a known issue. An independent test of partners and tokens reproduced it.

**How it showed.** One reload removed a token while the database was away. The next had too many tokens. The removed token then paid, though neither file had it.

**The cause.** A failed recording put back the last file that had been recorded.

**The fix.** A file is never put back. One that is too large is refused before it replaces the one in memory, so the earlier removal is still recorded.

**What it costs.** Nothing.

**The test** is "a token that one reload removed is not brought back by the next one's failure" in `tests/gateway/policy_has_one_owner.test.js`.
