# Bug 548: a trunk zero made another phone number

**Who found it.** An independent test of files and connectors.

**How it showed.** An import had `+254 0711 000001`. The zero was kept, so the real number got `unknown_customer`, and another customer could take it.

**The cause.** Only the exact text `(0)` was caught.

**The fix.** An import refuses a zero after the country code, and gives the number without it. Nine countries whose numbers can begin with a zero are excepted.
The API refuses such a number too, if it is new for the customer, and keeps those that it has. North America has no trunk zero, and is excepted too.
For a while, a zero before fewer than nine digits passed, as in `+64021123456`, because the fault campaign's made-up numbers had one. Those numbers were wrong, and have been changed.

**The test.** `tests/gateway/files.test.js` and `the_right_payee.test.js`, which failed before.
