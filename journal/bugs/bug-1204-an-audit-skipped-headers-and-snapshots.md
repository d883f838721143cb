# Bug 1204: an audit passed an archive with damaged headers, snapshots or restore points

**Who found it.** An independent test of a node operator's tools.

**How it showed.** An archive in which all of those were damaged was called sound.

**The cause.** The audit replayed the ledgers, which reads none of them.

**The fix.** It now checks each such object against its name or its signature, and that each node's newest restore point has all its parts. Older ones may be incomplete, since old snapshots may be deleted.

**What it costs, and what is left.** The audit also downloads the snapshots. It does not compare their contents with the replay: a node trusts only those that it has signed.

**The test.** `any_damaged_header_snapshot_or_restore_point_is_named_and_so_is_a_missing_part`, in `store`.
