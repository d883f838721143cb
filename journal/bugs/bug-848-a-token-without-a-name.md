# Bug 848: a token without a name stopped the gateway

**Who found it.** An independent test of the operators' tools.

**How it showed.** `trellis gateway token` took an empty name, or one with a carriage return. Every later reload then failed, so a revocation did not count, and the next start failed too.

**The cause.** The log cannot hold such a name, and only the gateway checked that.

**The fix.** The command checks the name before it changes the file.

**What it costs.** Nothing.

**The test** is "`gateway token` writes no name that would keep the file from being recorded" in `tests/gateway/policy_has_one_owner.test.js`.
