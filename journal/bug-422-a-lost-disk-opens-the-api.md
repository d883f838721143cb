# Bug 422: a lost disk opened the API

**Who found it.** An independent test of the node operator's tools.

**How it showed.** A node behind a proxy had its last token revoked, and then lost its data folder. It came back serving everyone.

**The cause.** Only a file in the data folder said that tokens were required.

**The fix.** The node keeps copies of that file beside its configuration and in the vote mark's folder, where it may write. Any one keeps the API closed. A setting that every node with clients must have was rejected, since it would stop working configurations.

**What it costs, and what is left.** To open the API again, all three must be deleted. A node whose configuration lists no client, and that loses all three, still opens on loopback. Under the shipped systemd unit the configuration's folder is read-only, so only a vote mark on another volume helps.

**The test.** `tests/operating/a-node-outlasts-its-disk-and-its-role.test.js`.
