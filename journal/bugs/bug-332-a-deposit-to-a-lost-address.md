# Bug 332: a deposit was lost with a change of seed that was given up

**Who found it.** An independent test of a gateway's operation.

**How it showed.** A restart gave up a change of seed, and a payer used a new address before the gateway was back. The gateway made the change again and showed that address, but never credited the deposit.

**The cause.** On the new chain the deposit came before the address's record. The same held for a customer whose creation was given up.

**The fix.** `rebuild` notes each customer that has lost an address. Once the books have that customer, a gateway records its addresses and sweeps them, as `import --sweep` does.

Books that are restored or emptied in place of a rebuild know of no lost address. So a gateway that has a restart's file goes through all addresses once, and through each new one, in the same way. It passes over a customer while the books know of deposits of its own.

**What it costs.** It needs a node with indexes. After a restart, each address takes one request to a node, and each customer gets its addresses under all seeds recorded.

**The test** is "a deposit to an address that was given up is credited once its customer is back" in `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`. `a-deposit-outlasts-its-lost-address.test.js`, beside it, has the case with no rebuild.
