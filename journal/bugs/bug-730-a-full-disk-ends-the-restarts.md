# Bug 730: a full disk ended a node's restarts

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** A start on a disk that was still full exited with 2, which the systemd unit takes for a bad set-up and never retries.

**The cause.** A failure of the disk counted as passing when it stopped a running node, but not when it stopped a start.

**The fix.** A start exits with 1 after any failure of the store's disk, and when there is no room for its other files.

**The test.** `a_start_that_finds_the_disk_full_is_worth_trying_again`, in `node`.
