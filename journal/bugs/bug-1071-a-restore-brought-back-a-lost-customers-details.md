# Bug 1071: a restore brought back details of a customer who no longer exists

**Found by** an independent test of [the spare copy](../the-spare-copy.md). No release had the copy.

**How it showed.** A customer existed only in ledgers that were given up. A rebuild deleted her details, a later restore put them back, and her erasure got `not_found`.

**The cause.** The rebuild did not reach the copy.

**The fix.** It notes such customers as erased, so each gateway drops their details from its copy.

A firm that restores in place of a rebuild still gets them back, since nothing tells those books which customers were lost. So an erasure of an unknown id under which the books have details first creates that customer again, closed to remittances. It then also goes through the audit log, which a rebuild does not.

**The test** is in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`, and names this bug.
