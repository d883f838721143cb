# Bug 631: a frozen disk held clients

**Who found it.** An independent test of nodes, their store and their catching up.

**How it showed.** When writes waited, and not only syncs, payments got no reply even after their `wait_ms`. Nor did `/v1/node` and `/metrics`.

**The cause.** The replica's thread writes outputs and index entries itself, and was also the only one that could say that the disk had hung.

**The fix.** The API's thread says so once a turn of the replica has taken 3 s. Requests that need no write give the replica 2 s more.

**What it costs, and what is left.** A turn that takes 3 s for lack of processors also sends clients away, with a message about the disk.

**The test.** `clients_are_sent_away_even_if_the_replicas_own_thread_is_stuck_in_a_write`, in `node`.
