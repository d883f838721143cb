# Bug 549: a statement showed two references alike

**Who found it.** An independent test of Trellis with proxies, databases and other services.

**How it showed.** The references `#1041` and `0x2331303431`. A node's CSV statement shows both as the second.

**The cause.** A reference that is not plain text is shown in hexadecimal after `0x`, and plain text could begin so too.

**The fix.** Text that begins with `0x` is shown in hexadecimal as well.

**The test.** `tests/operating/ordinary-mishaps-lose-nothing.test.js`, which fails on release 0.2.0.
