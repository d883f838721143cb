# Bug 640: idle connections kept payments out

**Found by** an independent test of connectors.

**How it showed.** PostgreSQL had 20 free connections, and reads took them all. A minute later, payments still got `try_later`.

**The cause.** Each pool kept its own idle connections.

**The fix.** All pools share them. When the server is full, a request waits for one to become idle.

**What it costs.** Nothing.

**The test** is "connections that reads have left idle serve payments", in `tests/gateway/connections.test.js`.
