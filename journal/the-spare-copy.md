# The spare copy

**The problem.** A gateway answered a `PUT` with a name, and a restore of its database lost that name (bug 1120). Bugs 309, 419, 623, 723, 1121 and 1130 all followed from such losses. A second store must be written before the answer, must not go back with the database, and must forget what is erased.

| Where | Verdict |
| --- | --- |
| The ledger, encrypted | Every member keeps it for good, so an erasure must destroy a key. One from the seed cannot be destroyed, and a random one is lost in the same restore |
| A partner's gateway | It already does for remittances. A firm may have no partner, and could never be sure of an erasure |
| A synchronous standby | It covers a failover and no restore, and the firm must set it up |
| Plain files in the gateway's folder | Twins and commands share a folder, and a redacted entry can be longer than it was. We would have had to write locks, rewriting and recovery |
| **An SQLite file in that folder** | Chosen. It is a redo log, with one row for each group commit |

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is a loss noticed? | Each transaction leaves a receipt in the database, and each save writes again the batches that have none | Looking only at a start misses a failover. Writing all rows again would bring back those that were deleted on purpose |
| In which order are the two written? | At once, so that a payment waits for the slower sync and not for both. After a crash between them, the copy may bring a request that was never answered, as the database alone could | One after the other would hold the audit log's lock for two syncs |
| How is it erased? | Once the database has finished an erasure, each gateway makes its copy say what the database says. The reply waits for all that were seen in the last 5 s | Redacting it separately needs the erased names, which a twin that was down cannot be told |
| How much does it keep? | 30 days, or 2 GB | All of it would double the disk, and each erasure reads it |
| Where do twins' audit entries go? | In their old places if the chain fits, and else at the end, after an entry that says so | Waiting for every twin before the log goes on would stop a firm whose twin is gone |

**Wrong guesses.**

- We took `secure_delete` for enough. But SQLite leaves copies of rows that it moves between pages (bug 709), so texts are only appended, and are overwritten in place.
- Restored books post an erasure after the later audit entries are back, and so took the new name of a customer who had returned. We first bounded it by the hash of the log's last entry. That failed with twins, whose entries get new hashes. Now the bound is where the entries from a scrubbed copy begin.
- A command must not make a copy. On an administrator's machine, nothing would ever erase from it.
