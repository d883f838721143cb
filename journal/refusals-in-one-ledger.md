# A refusal in one ledger, and how a version of the records begins

**The problem.** A final "no" must be true, and books that lag may lack a deposit. So each refusal waited for a witness, and took two ledgers. One refusal held up the answer of its whole bulk request, and 2% of the scheme's orders are refused.

| Option | Verdict |
| --- | --- |
| Refuse from books that may lag | No. A confirmed deposit could be refused as insufficient funds |
| Have the ledger refuse the append after any deposit | No. It does not know customers' addresses, and a large firm has deposits in every ledger |
| **Let posting judge the refusal** | Yes. A `Shortfall` counts only if the money is still lacking at the end of its own ledger, which closed after the request came |

A refusal for a block needs no such record, since only an append lifts a block, and the conflict check covers that. Rarer refusals keep their witness, and so do captures and refunds, which may spend money that is set aside.

The cost is that an accepted append is no longer an answer. If the money comes in that ledger, the record does nothing and the order is decided again. With the check in posting taken out, the oracle `every_answer_was_true` fails, as do three other tests. The oracle had to count the ledger that brings the answer as part of the wait.

## The version

An older program cannot read the new record, so it belongs to version 2, as do [the compact layout](compact-records.md) and the anchor. The version follows from the account's keys, and one seed has keys for each. So both work in one program, and one rekey moves an account.
A view key of version 2 has another field's name in its file, so that an older program refuses it. It would otherwise have called every append unreadable.

All tests of the books run once in each version. The random schedules of restored and cloned copies also run with each firm's rekey at a random step.

Seed 106 of those left a key with no answer. Its remittance was open at a rekey in the last ledger before the back end's last try. That try found it pending, and the next ledger ended it and left the key undecided, as after any change of seed. So a gateway must decide such orders again, and the test's last try now follows that ledger.
