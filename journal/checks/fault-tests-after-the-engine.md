# Did any fault test become looser with the engine?

An independent reader, who had written none of it, compared `c65f484a` with `5679c393`: 145 commits, among them the one queue, protocol 4, version 2 of the records and the gateway's engine.
[An earlier reading](tests-after-the-one-queue.md) had covered the first part.

**The verdict.** No fault test was dropped or is newly skipped, and none has a wider time limit, a lighter workload or another seed. **Two had stopped covering a case that they used to cover, and both are restored.** One assertion says less, and stays so.

## Looser

| Test | How | Now |
| --- | --- | --- |
| `faults` and `faults_and_restores`, the campaigns | Their text is unchanged, but new accounts have version 2 of the records. So no campaign of real processes ran version 1, which every upgraded firm has | One of the three firms begins in version 1. Both campaigns pass. The other tests of real gateways under faults, and the lab, still run version 2 alone |
| `slow_partners` | It ran only with `full_names`, and so not with the default settings | `slow_partners_by_default` runs 11 of its 12 trials again without. The twelfth needs a name before the payment, which only `full_names` gives |
| `lies_cost_little` | Its count of payments that are sent again leaves out second copies | Left. A second copy after a wait is [the design](../one-copy-of-an-append.md), and the bounds on the wait are unchanged |

The first run of `faults_and_restores` after that failed, in its staging. It created a customer with one request, at a gateway that had been frozen while its database was down.
On waking, the gateway learned of the refused connection and said `try_later`, as it may. That request is now repeated, as those after a restore already were. No check or bound changed.

## Changed with the product, and as strict

| Test | Change | Why it is no looser |
| --- | --- | --- |
| `twins_that_take_turns_…`, in the gateway's `books/tests.rs` | It plays exchanges in place of locked turns | It has the same decisions, and also a turn that loses |
| `every_answer_was_true`, `answers_rest_on_the_present`, `appends_in_flight_only_make_others_wait` | A shortfall is judged at the end of its ledger | Only in version 2, which is a second binary |
| The lab's replay | A key may be decided again after a shortfall | Only if the payer had the money by the end of that ledger, which its own firm's host checks. An answer that a back end was told must still hold |
| `seals`, `reads_in_the_present`, `lying_node.js`, the outside check's lying node, the simulator's liars and deaf nodes | They also spoil early seals | Otherwise their lies would have stopped mattering. A search found no lie to a gateway that spoils only the ordinary seals |
| `the_present` | The lagging desk has version 1 | The assertions are the same, and version 2 has a test beside it |
| `wrong_clocks` | After the first round, the copy's node comes back after 1.5 s | It was expected to fail, and now must pass. Its first round keeps the old form |
| `policy_has_one_owner` | A twin gets `partner_unavailable`, in place of a gateway before its restart | A reload now adds a partner |
| Upgrades, in the lab, the guide and the outside check | They move from protocol 4 to 5 | The steps are the same |

Of 1,819 names of Rust tests, four are gone. All four test the allowance for names, whose rule changed ([bug 1830](../bugs/bug-1830-names-cost-nothing.md)), and none injects a fault.
`payout_files` now has quotes around two notes that it took without, since such lines are refused ([bug 1641](../bugs/bug-1641-a-plain-note-is-taken-for-an-amount.md)).
No old test became one that is expected to fail. No old network file changed, and of the workloads only the version in `upgrade.toml`.

## New tests that can skip

`forms_act_once` skips a double click that the machine was too slow for, and `no_laxer_than_psql` a certificate that OpenSSL cannot make. `a-read-only-folder-keeps-a-node-closed` runs only as root. The runner reports none of these.

## How it was read

By the diff of every changed file of `tests/`, `workloads/`, `outside-check/`, `scripts/steps/`, the simulator and the crates' tests, and of the lab's load, faults and checks. The names of all Rust tests, and all marks of skips and known bugs, were compared by a script.
Not read: the new tests, `scripts/runner/`, the lab's measuring and start-up, and tests inside source files that lost no assertion.
