# Bug 875: a rebuild lost a changed customer's name and number

**Who found it.** An independent test of the mends.

**How it showed.** A restart of the network gave up a change of a customer's name. `rebuild` left that customer with no name or number.

**The cause.** It is bug 841, found a second time.

**The fix.** That of bug 841.

**The test.** `tests/operating/a-rebuild-loses-nothing-unsaid.test.js`.
