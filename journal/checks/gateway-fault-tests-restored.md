# The gateway's fault tests that had been loosened

Between `5c0b2fb9` and release 0.2.0, 18 changes made a fault test of the gateway demand less, several of them just after it had failed. This says what became of each.
The verdicts are those of whoever made these repairs. [The list of changed tests](fault-tests-changed.md) has independent ones.

| Commit | What had changed | Verdict |
| --- | --- | --- |
| `2933870c` | A repeated `review.*` webhook in `treasury.test.js` needed only the same type and id | **Restored.** It must be the same, but for a request or a reason that is shown as lost |
| `70e54fb2` | A remittance that must get `payee_changed` may expire instead | **Replaced.** A fault can make its transfer lapse before the payee's firm answers. Each that did is sent again under a new key once the faults have ended, and must then get just that refusal |
| `b9acd36a` | So may one that must be declined, and a firm that never declined would pass | **Replaced** in the same way. A doctored record shows that the rule fails |
| `bc63844d` | The randomized test of copies gives its last retries terms that never expire | **Left.** The old form relied on [bug 198](../bugs/README.md), in which expired terms used up a key. A gateway renews its terms at each try, and the assertions are the same |
| `f306c259` | `quote_expired` was allowed for an unknown payee | **Restored already,** by `2da3938f` |
| `b9acd36a` | Reconciliation need not name the customer whose balance is wrong | **Restored.** That took a mend: [bug 1150](../bugs/bug-1150-reconciliation-missed-the-view.md) |
| `b203ad8f`, `551fda2c` | After a setback, six personal fields could change or vanish, for any key | **Restored.** A key that the backup had must give the very same answer. For others, a detail may vanish and not change, and `to` may only lose a phone number. A refusal's text may still differ |
| `551fda2c` | "Spent while held" and "spent while frozen" left the campaigns | **Replaced.** At each firm that screens, a customer tries to spend every held credit at once. A suspect also pays as soon as the issuer has its answer, before its own gateway shows the freeze or the thaw. A payment that was sent before that answer may still go either way |
| `f37beb45`, `ffe233aa` | `poison.test.js` has about 500 remittances in a ledger, and not 34,000 | **Its mechanism is gone.** A partner could announce that many ahead, and their details were written with the ledger. Now at most 8,192 of its transfers are open, each for 5 s, and posting writes no details. Emptied books still post all 34,000. No test fills a ledger with 8,192 |
| `92878fc7` | Constraints refused 18 kinds of wrong row, and reconciliation had to find 4 | **Partly replaced.** Of the 18, 11 were rows of `outputs`, `payments` and `outbox`, tables that are gone. Reconciliation must now find 8 kinds. A wrong row is still found afterward, and not refused |
| `48f4a559` | The 33 test files of the old books went | **Gone or replaced:** see below |
| `d6144617` | A restore beside running gateways ends the connections that block it | **Left.** The same data is lost, with the same assertions. The old form could fail before its fault had happened, when PostgreSQL undid the restore. `half_restored.test.js` has since added restores that go table by table |
| `df7b8517` | Tests wait up to 5 s for the save before they read or back up a database | **Replaced.** `saving.test.js` keeps saves from happening, and then kills, reads and restores. The test of [bug 1141](../bugs/bug-1141-a-lost-answer-was-never-told.md) adds a restart of the network in that gap. Backups of PostgreSQL never waited |
| `b1667b08` | A lying partner's refund may be for a part | **Left.** Refunds of parts are a feature, and the test is as strict on their sum |
| `82817c9d` | The test of pacing new connections went | **Replaced.** A pass took the pacing's place, and `allowances.test.js` now shows that a connection with one outlasts 2,048 strangers, while one without does not |
| `20ef43b7`, `31e8cb4b` | The lab's tests give orders up after 300 s and 40 s, and not 30 | **Not restored.** They bound no wait, and still demand that every order ends. Why rows took 22 s has not been traced |
| `b84d802c` | `rows_fill_a_path_…` allows 150 ms, and not 100 | **Left.** It is no fault test. It holds the window to its own target to within 1 ms, and [the target moved](../payouts.md) |
| `6a32207d` | The trial `gateway-receipt` let a changed receipt verify if it said less | **Restored.** A changed receipt must fail, or say just what the true one says |

## The 33 files of the old books

They were compared by their subjects, and 16 of them by their tests' names, but not assertion by assertion.

| Files | Their subject | Where it is tested now |
| --- | --- | --- |
| 10 | What restored books forget, beacons, `resume` and rescans | Those are gone. `restores.test.js`, `clones.test.js` and `copies_agree_whatever_is_restored` demand the first answer with no operator |
| 8 | Choosing, leasing and signing customers' outputs, and telling a remittance from a deposit | Those are gone. `only_a_result_ends_a_transfer` and `remittances.test.js` have the cheating partners |
| 4 | Floods of deposits and of details | `floods.test.js`, in which other customers pay during a flood, `books.test.js` and `poison.test.js` |
| 4 | Holds, rules and screening | `nothing_gets_around_the_gate`, `credits_wait_for_their_reviews`, `rules_hold_at_every_copy` and `compliance/holds.test.js` |
| 6 | Exact amounts, posting once, privacy, a stale node, slow back ends, and the audit log | `books.test.js`, `deposits_are_credited_once`, `privacy.test.js`, `webhooks.test.js` and `books/audit/tests.rs` |
| 1 | Their shared set-up | |

## Work that is left open

Both campaigns now end by listing each firm's payouts, reviews, treasury orders, webhooks and pending payments, and the allowed reviews that it has yet to pay. Once the faults have ended, nothing has a cause to stay open, so
the check fails for each that does: see `tests/gateway/open_work.js`. The campaigns place no treasury orders yet. `treasury.test.js` waits for the end of each of its own.
