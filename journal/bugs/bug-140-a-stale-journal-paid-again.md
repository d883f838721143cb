# Bug 140: a journal that was restored or cleared paid again, and two journals confirmed two orders with one payment

**Mended,** with the limits in [the book](../../docs/building.md#a-journal-that-is-behind). [Bug 1101](bug-1101-a-restored-journal-paid-again.md) has since replaced the lease.

**The cause.** Nothing that a wallet signed depended on its journal being current. It listed outputs at a node and spent the largest, so a
journal that had never heard of a key paid it afresh. And a payment's id came from its contents, so two journals could sign the same bytes.
Bugs 16 and 116 had patched both within one journal.

**The options.**

| Option | What it misses, or costs |
| --- | --- |
| Read the address's history, and refuse on an unknown spend | A payment in flight, and any node that lags or lies. Kept as the first line, since it alone sees a cleared journal and names the payments |
| Wait at each start until all that could be in flight has expired | 75 s for every command of `trellis wallet` |
| Every payment spends the change of the last | Sound, but one payment a ledger |
| The first payment after a start sweeps every output | A stranger's dust makes it endless, and the journal would have to list up to 8,192 outputs |
| One baton, which only a start moves | A backup of a running wallet names the current baton for as long as that wallet runs |
| A baton that moves each ledger, and others follow freely | The restored wallet can win the baton from a lost leader, whose followers are then confirmed too |
| Record followers first, and send them once a later leader is confirmed | Sound even against a snapshot of memory, but every payment of a busy wallet takes two ledgers |
| **A baton, and a lease whose end is in the journal** | Chosen. One more ledger at the start of a rush, and a wait after a crash within one |

**Why it holds.** Take a copy of the journal, and a lost payment. If a leader was signed after the copy, the first such spends the copy's
baton, and so does the copy's next payment, which goes alone. At most one is applied, and followers go only after theirs is confirmed. Otherwise
the lost payment followed a leader that the copy has, together with the lease's end. The copy waits for a ledger after that, and reads the
history from a node that has it. A journal without a baton takes the oldest unspent output, and then reads the same node's history: a node
that lags names an output that is spent, and any other shows the spend.

A refusal is dangerous too. "Rejected" tells the user to pay under a new key, while a lost payment has paid the order. So a failure is
recorded only once the history is clean and the baton unspent.

**Equal orders.** Each payment lists a key set of one random key, as drafts did since bug 116. The loop that looked for an equal, confirmed
payment in the journal is gone. Both legs of an exchange have such a set, so each side now accepts sets that hold no signer's key.

**Old journals** open as they are. They have no baton, and the first payment reads the whole history once. Version 0.1.0 kept no records by
id, so before a payment is called unknown, all records are searched. A custom `Journal` of that age needs `entries`, or one `resume`.

**The cost.** 43 bytes a payment. One request for the history for each leader, so about one a ledger. In the SDK, one more record for each
leader. After a crash during a lease, new keys wait for up to five eighths of a lifetime, 94 s by default. Throughput was not measured.

**The test.** `tests/wallets/a_stale_journal_pays_nothing_twice.test.js`. All but its controls failed before. The one about a rush also fails
without the wait alone. Journals that the previous release's program and SDK wrote were tried by hand: they answered old keys, and paid new ones.

## An attempt to break it

A reader who did not write it found no second payment outside the book's limits, by going through each point at which a copy can be taken. It found two ways to stop an honest wallet.

- [Bug 158](bug-158-forgotten-history-stopped-wallets.md): a node that has forgotten old history.
- If the last order of a rush failed, as for want of money, the lease stayed in the journal. The next start then waited as after a crash. Both wallets now end it.
  The tests are named `a rush whose last order fails…`. Both fail without the mend.

By reading, and left as they are: a node that lies or lags can offer a spent output to a journal without a baton, which costs a `resume`. An SDK's offer that lapses or is refused does not end a lease.

A devnet that 0.1.0 made and paid on was opened by this version. Its journals answered their old keys with the same payments, and paid and issued under new ones, with no `resume`.

**The wait after a crash** was left at 94 s. None of these is both sound and small:

| Idea | |
| --- | --- |
| Give followers a shorter life | They would expire in a short stall, and that is final for their keys |
| Keep a witness outside the journal, as the gateway does, to tell a crash from a restore | Sound, and it would spare a killed process the wait. It does not outlast a reboot, and a browser has no such place |
| Let followers spend only their leader's change, and void them all with one payment at a start | Sound, and it costs one ledger. But a lease could then carry only as many followers as a payment has outputs |
