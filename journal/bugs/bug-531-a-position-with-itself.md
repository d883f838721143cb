# Bug 531: net positions listed the firm itself

**Found by** an independent test of payouts, merchants and the treasury.

**How it showed.** After an exchange between two of its customers, a firm had a position with itself.

**Cause.** Both entries of such a remittance name the firm's own name as the other firm.

**Fix.** The report leaves that name out. The SQL view keeps it, so that its sums still match the entries.

**Cost.** None.

**Test.** `tests/gateway/slow_partners.test.js`: "a firm has no net position with itself".
