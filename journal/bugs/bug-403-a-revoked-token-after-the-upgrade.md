# Bug 403: a revoked token paid after the upgrade

**Who found it.** An independent test of a gateway's operation.

**How it showed.** After `trellis gateway upgrade`, a spare gateway with an earlier file started first. Its revoked token paid, and the newest file was then refused as an older one.

**The cause.** The base had a policy with no tokens, so the first file to start counted as an edit.

**The fix.** The base has the upgrading file's whole policy, with the next revision.

**What it costs.** Twins' files must agree at the upgrade, as at any other time. If the file is read-only, its revision cannot rise, and another file with that revision still counts as an edit.

**The test** is "a spare gateway that starts first after the upgrade brings back no token" in `tests/releases/checked.test.js`.
