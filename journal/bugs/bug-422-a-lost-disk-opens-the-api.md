# Bug 422: a lost disk opened the API

**Who found it.** An independent test of a node operator's tools.

**How it showed.** A node behind a proxy had its last token revoked, and then lost its data folder. It came back serving everyone.

**The cause.** Only a file in the data folder said that tokens were required.

**The fix.** The node keeps copies of that file beside its configuration and in the vote mark's folder, where it may write. A new machine has none, so the configuration says it too: `require_tokens`, which the guide's example sets, and which is on by default once `allow_hosts` names a proxy.
And unless that is set to `false`, a request needs a token if it has a header by which proxies announce themselves: `Forwarded`, `Via`, `X-Real-IP` or any `X-Forwarded-`.

**The second fix.** That left a new machine behind a proxy that adds no such header, whose configuration has neither a client nor `require_tokens`. Nothing there says what the node did before, so it now fails closed.
It is open only if something shows that this is no new machine: a store, its vote mark's folder, or the file `node.open`, which `init`, `join` and each open start write, and the first token removes. `archive restore` decides before it fills the store.

**The third fix.** An independent test found that `join` leaves `node.open` in a folder which the node may not write to. The first token could not remove it, so a lost disk opened the API again.
The file now counts only if the node can remove it, which it tries. The steps in `deploy/README.md` do not rely on it, since they move the vote mark's folder, and under Docker the node owns its folder.

| Other option | Against it |
| --- | --- |
| Write `require_tokens = true` into `node.toml` with the first client | That file is read-only under the systemd unit, and its backup may be older |
| Refuse to revoke the last token without that setting | A revocation must always take effect |

**What it costs.** A node with `allow_hosts`, or on a new machine, that should have no tokens must set `require_tokens = false`.

**What is left.** A backup of the data folder or of `node.open`, from before the first token, still opens it on a new machine. The guide says to back up neither. So does a `node.open` that outlasted the first token, if the node is given that folder only when its disk is lost.

**The tests** are in `tests/operating`: `a-node-outlasts-its-disk-and-its-role.test.js` and `a-read-only-folder-keeps-a-node-closed.test.js`. Each case of an open API failed before its fix.
