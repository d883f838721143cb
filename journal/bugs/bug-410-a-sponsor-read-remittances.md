# Bug 410: a sponsor read its firm's remittances

**Found by** an independent test of dealings between firms.

**How it showed.** A sponsor certified a key under its firm's name, and asked the payee's firm for a past remittance's details. It got both names and numbers, and the audit log had no entry.

**Cause.** A recall needed only the firm's name and the reference, which is public. So did the question of who a payee was.

**Fix.** A recall must give the hash that the asker's own record has, and the other question must give the payment's id. A sponsor can read neither. A recall that is answered goes in the audit log.

**Cost.** Up to three hashes for each remittance that is recalled. A gateway of an earlier release gets nothing back until it is upgraded.

**Test.** `tests/gateway/the_right_payee.test.js`: "a sponsor that speaks in its firm's name learns nothing of that firm's remittances".
