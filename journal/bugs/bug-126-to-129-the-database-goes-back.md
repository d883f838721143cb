# Bugs 126 to 129: more ways in which a gateway's database goes back (open)

**Ended** by [the switch to accounts](../the-switch-to-accounts.md). The rest of this entry is about the gateway before that.

**How they showed.** A review tried the gateway of `5c0b2fb9` against the ways in which PostgreSQL is really run.

- **126.** A commit waits for a synchronous replica that is away. The primary restarts, which makes that commit visible, and the gateway sends its payment. The replica then takes over without it.
  With no beacon, a key of 7.00 paid 14.00 in six runs of six. With no other payment between, it was called `expired` though it had paid, in four of four.
- **127.** The gateway sets `synchronous_commit` and the isolation level once for each connection. Behind PgBouncer in transaction mode, 293 of 500 payments were signed without them. It also leaves a server's `local` as it is.
- **128.** After a restore, 295 remittances became `unknown_spend` entries with no payee, so the day's net positions lacked them, and reconciliation still said `balanced`.
- **129.** Empty books learn of their past from a node's indexes, which validators lack by default, and do not wait for the answer. Lying nodes can also have outputs of the genesis credited wrongly. Both were found by reading.

**The cause** is that of bugs 24, 26 and 29. The database is the only record of what the gateway has decided, and nothing that it signs depends on that record being current.

**No patch was tried.** Four rounds of patches for those three bugs each left a case. [Settlement accounts](../settlement-accounts.md) put every decision in the ledger, which removes the cause. The ledger has them now, and the gateway does not use them yet.

**The tests** are in `tests/gateway/known_issues.test.js`, and are expected to fail. That of 126 depends on which commit waits first, so it may go either way. That of 127 shows `local`, and not the pooler.
That of 129 shows only that empty books lack the lost books' answer: its nodes have indexes, so the gateway stops and does not pay again.
