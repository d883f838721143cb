# Bug 741: a credit's details never came back from its sender

**Found by** an independent test of a recorded cluster.

**How it showed.** The payee's gateway died before its answer arrived, and came back from a backup. The credit kept `details_lost`.

**The cause.** The credit's hash covers the payee's description, which the sender never got.

**The fix.** The payee's firm adds its own description to what the sender gives, and checks the hash. A sender that never got the answer cannot check the asker's hash, so it goes by the remittance's id, which it told only that firm.

**What it costs.** It fails if the payee has been renamed meanwhile.

**The test** is "come back from a sender that never heard who the payee is", in `tests/gateway/lost_or_erased.test.js`.
