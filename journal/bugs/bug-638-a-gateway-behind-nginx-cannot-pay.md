# Bug 638: a gateway behind nginx could not pay

**Who found it.** An independent test of Trellis with proxies, databases and other services.

**How it showed.** nginx with HTTP/2 and its defaults before the gateway's node, on a quiet network. Every payment gets `try_later` after 10 s. The
log says nothing.

**The cause.** nginx buffered the stream of ledgers.

**The fix.** Replies that come line by line have the header `X-Accel-Buffering: no`.

**The test.** `tests/operating/ordinary-mishaps-lose-nothing.test.js`, which fails on release 0.2.0. It checks the header, and runs no nginx.
