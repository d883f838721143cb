# Bug 1348: a return to the halted map confuses both wallets

**Open in part.**

**Who found it.** An independent test of wallets across restarts and restores.

**How it showed.** The firms came back to the very map that a restart had halted. After a second restart of it, the SDK repeated `confirmed` for a payment that was given up. `trellis wallet` renamed the first, real restart to `.void`.

**The cause.** Wallets name a restart by the map that it halted, so two of one map look like one.

**The fix.** A payment that is confirmed while the halted map is in force again no longer counts as later than that map's restarts, so it is proved again. A journal's standing names each restart by its ledger too.

**What is left.** `trellis wallet` still retires the first restart's file. To keep it would leave its survivors a quorum of the map in force, which is worse. Nor does a wallet tell a node that has gone through only the first restart
from one that has gone through both. A whole mend has readers bind each plan to one ledger, and changes what the SDK is given.

**The tests.** `tests/operating/a-wallet-tells-two-restarts-of-one-map-apart.test.js`. The SDK's failed before the fix, and the one for the file is expected to fail.
