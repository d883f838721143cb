# Did any test become looser in the one queue?

An independent reader compared `c65f484a` with `7a79deb4`, after the test runner was rebuilt. The three commits up to `d32453ff` only add an assertion.
This was done by reading. Nothing was built or run, except one line of shell that showed that a variable set for one call reaches its job.

Of 117 changed files of tests, harnesses and load, 97 are as strict or stricter, 16 changed with the product, and 4 are looser. No existing workload or network file changed, and no test file was deleted.

**Repaired since:** the lab's clients pause only under `--pausing-clients`, the look-up beyond `names_per_day` has a test again, every step must declare a job, and the two trials require both names to be empty.
**Not repaired:** the two new files can still skip. [A later reading](fault-tests-after-the-engine.md) restored `slow_partners`.

## Looser

| Where | How | The smallest repair |
| --- | --- | --- |
| `crates/lab/src/run/clients.rs:48`, `load/line.rs:115`, `capacity/sending.rs:147` | One refusal now keeps all the wallets that share a connection from that node for 100 ms. Separate wallets could not know of it. So the unchanged overload workloads press nodes less, against the same floors. The old load, with marked retries and no pause, cannot be had: `--unmarked-retries` turns off both, and `capacity` always pauses. The retry rules in `workloads/README.md` and the flag's row in `docs/lab.md` do not say so. Payments that are held back count as refused, so `max_refused` is no easier. No older test in CI overloads a network on purpose | Make the pause an option that is off by default, as in the simulator |
| `tests/gateway/directory.test.js`, after line 156 | The check that a look-up tells no name beyond `names_per_day` was deleted. The rule still exists for partners in `full_names` (`may_name_unpaid`), and no test sets both | A test with both settings, in which the look-up past the limit has `name: null` |

## The runner

Every old step, linter, test file and trial still has a job, with its arguments. The campaign has the same 2,050 seeds, and no check spans seeds. The SDK's trials are new.
A job that fails, is killed or times out fails the run. So does a step that dies at any point, a failed build, and a name that matches no job. There are no retries, and no sync is skipped.

| Difference | Verdict |
| --- | --- |
| A step that declares no job passes, as does a job that selects no test. `postgres`, `store`, `upgrade`, `timed` and `archive` guard against that. `core`, `rust`, `sim`, `cli`, `lab` and the list of trials do not | A gap, which drops nothing today. `rust`, `cli` and `lab` used to fail on an empty list. Call `require_a_job ''` after each listing, and check that the list of trials is not empty |
| Steps and `pure` jobs have no time limit | As before. A hang never passes, but never ends either |
| The two `under_load::` tests run once | Stated. The run that was dropped was the one on a busy machine |
| The examples are no longer compiled and linked | Clippy still checks them, and none has a test |
| The tests of `cli` run 8 at a time, not 32 | Their limits and work are the same |
| Timed tests have 8 or 16 cores, and share the disk with the lab | Harder on their limits. Their processes start fewer threads |
| The lab has 24 cores | Its load keeps its 12 threads, and its back ends their 6 |
| The programs under test have tokio's `test-util` | Stated. `install` still gets the shipped build |

## Changed with the product

| File | Change | Is the old promise defended? |
| --- | --- | --- |
| `tests/gateway/`: `allowances`, `api`, `attacks`, `operating`, `policy_has_one_owner` | They expect a masked name | Yes. `names_are_paid_for` checks that the whole name is absent |
| `tests/gateway/remittances` | Unpaid offers buy no name, rather than a few | Stricter for ordinary partners. A partner in `full_names` has no bound by default, as the manual says |
| `tests/gateway/slow_partners` | East lists north in `full_names` | Yes, for such partners. But these trials of outages and late names no longer run on the default settings, where the name comes after the payment. Run them both ways |
| `outside-check/trials/gateways.go` | The share of five is now `look_ups_per_day`, and a whole name fails the trial | Yes. The default bound on masked names went from 1,000 to 100,000, as bug 1830's entry says. Lines 250 and 282 now look only at the masked name, and should require both to be empty |
| `crates/gateway/src/books/remittances/inquiries.rs` | Two tests rewritten, and `the_allowance_for_payouts_buys_no_name` deleted | The bounds on misses and lapsed offers stay. No allowance buys a name now, and the rule that replaced it makes no exception for payouts |
| `tests/gateway/lies_cost_little` | The counter of payments sent again leaves out second copies, which now follow a wait of 200 to 700 ms. The test first pays until the liar is the first choice | That assertion says less. The bounds of a second, and of 500 ms on the median, are unchanged. The loop only sets the scene |
| `tests/gateway/treasury`, `tests/compliance/forms_pay_once` | The reserve is filled first. A reload sends nothing, so a second tab repeats the form | Yes |
| `tests/releases/upgrading.js` | One false reason of old releases is replaced before comparing (bug 1813) | Yes, for all else |
| `gateway-api.txt`, `node-api.txt`, `pinned_types.txt` | Pins follow the formats | The old stored logs and pinned bytes are unchanged |

## As strict, or stricter

| Files | Count | Why |
| --- | --- | --- |
| `crates/sim/tests` | 24 | The same seeds and assertions. All ten moved files are in `main.rs`. `side_by_side` plays every case and passes on any panic |
| `crates/sim/src` | 4 | The pause is off by default, and only one new test turns it on |
| `crates/lab/src`, the rest | 37 | New options are off by default. A count of zero draws no random number, so a seed gives the same orders. The test of retry rules turns the pause off |
| `crates/books/tests` | 8 | Every allowance is for version 2 only, which is a second binary. Version 1 keeps its seeds and assertions |
| Tests of `cli` (3), `lab` (2) and `ledger` (2) | 7 | Additions, and kept logs |
| Tests inside crates: `envelope`, `logging`, `download`, `location`, `allowance`, `connection` | 6 | New signatures, or additions |
| `tests/`: `database_setups`, `files`, `lying_node.js`, `payout_files`, `open_bugs`, `ports.js`, two in `operating`, one in `wallets` | 9 | Additions and moved helpers. Five marks of known bugs came off |
| `outside-check/trials`: `main.go`, `trial.go` | 2 | A flag and a field |

## New tests that can skip

The suite had no skips before. The runner does not report them.

- `forms_act_once.test.js:187` skips a double click that took over 900 ms. All 45 could skip, and the file would pass. The test at line 193 checks each form without a clock, and never skips. It should fail if all three trials of a form skip.
- `no_laxer_than_psql.test.js:96` skips where OpenSSL cannot make a certificate of version 1.

## Not read

The other new tests, the product's code apart from names and second copies, the runner's `gauge.py` and table of times, and some long lines of the two pinned APIs. The full run had not ended, so its list of jobs was not compared with the old one.
