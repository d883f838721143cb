# Bug 2405: a transfer's bare bytes get no final answer after clocks leap (open)

**Found by** the outside check's mishaps, also [at `303143b2`](../checks/promises-at-303143b2.md).

**How it shows.** All clocks leap by a day. A transfer's bare bytes that are sent as a payment then get `try_later` (`not_yet`) for over two minutes, though the ledger's time is a day past their expiry. No shipped program sends such bytes.

**The cause** has not been traced, and no fix was tried.

**The test** is the outside check with `-mishaps`, whose `progress` fails. No test is marked as expected to fail.
