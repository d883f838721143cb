# Bug 422: a lost disk opened the API

**Who found it.** An independent test of a node operator's tools.

**How it showed.** A node behind a proxy had its last token revoked, and then lost its data folder. It came back serving everyone.

**The cause.** Only a file in the data folder said that tokens were required.

**The fix.** The node keeps copies of that file beside its configuration and in the vote mark's folder, where it may write. A new machine has none, so the configuration says it too: `require_tokens`, which the guide's example sets, and which is on by default once `allow_hosts` names a proxy.
And unless that is set to `false`, a request needs a token if it has a header by which proxies announce themselves: `Forwarded`, `Via`, `X-Real-IP` or any `X-Forwarded-`.

**What it costs, and what is left.** A node with `allow_hosts` or such a proxy, and no tokens, must now set `require_tokens = false`. A node cannot see a proxy that rewrites the host to `localhost` and adds none of those headers, as a bare `proxy_pass` of nginx does. Behind one, a new machine whose configuration has neither a client nor `require_tokens` is open, as any new node on loopback is.

**The test.** `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`. The case of the headers failed before its fix. That of a silent proxy is expected to fail.
