# The outside check

Every other check here was written beside the code, and may share its mistakes. [`outside-check/`](../outside-check) is a client
and a checker in Go, written from the documents, `--help` and `/openapi.json`. The only source read for it was the part of
`trellis-lab node` that takes faults on standard input, which `docs/lab.md` now describes.
[PROMISES.md](../outside-check/PROMISES.md) lists the promises, and those that it cannot see.

## The verdicts for 0.2.0, 9 January 2027

This checks the gateway's faster writer, saves and remittances, and what is new: treasury orders, the look-up by phone number, and reloading. It was done by a model that wrote none of the programs' code.
**These runs found no new bug, but the last through the gateways did not finish. L2 and L19 are still broken by [bug 146](bugs/bug-145-146-149-slow-disks.md), and L4 by [bug 46](bugs/bug-46-a-needed-node-with-amnesia.md).** So is A1 for reads, by [bug 190](bugs/bug-190-a-lagging-copy-denies-a-remittance.md), at which no run here aimed.
Within the margins, no run forked, lost a confirmed payment, paid a key twice, changed a final answer or left a wrong balance.

The runs shared 12 cores of a machine whose load was 15 to 130. All data was in memory. Two builds were merges of work that was not yet on one branch, and were not kept.
*The first merge* was `8ea9edfd` with treasury orders and the node's hashing in lanes. *The second* had the look-up, the new saves and all the node's work on speed, and no treasury.

| Check | Commit | Seed | Result |
| --- | --- | --- | --- |
| Through the gateways, on `quick`: 283,918 keys, 56 faults, 8 setbacks of books | `abd70a10` | 1067485094 | All 23 held |
| The same: 217,148 keys, 56 faults, 8 setbacks | The second merge | 2263886260 | All 23 held |
| One round of the same: 83,188 keys, 4 setbacks | `99279f3e` | 3134190380 | All 23 held |
| The same: 84,964 keys | `eace2352` | 1593656639 | All 23 held |
| The same | `73adbecc` | 3200488993 | **No verdict.** It hung for the reason given below, was stopped, and was not run again |
| 41 trials | `abd70a10` | | All held |
| 50 trials with the SDK's, and `overload`, `gateway-floods`, `partner-flood` and `upgrade-together` from `5c0b2fb9` | `99279f3e` | | All held |
| The same, with `gateway-payee-token` | `eace2352` | | All held |
| The same, without the two floods | `73adbecc` | | All held |
| `-hold 2s` on `small`: 108,784 payments | `99279f3e` | 2553282488 | All 35 held |
| The same: 118,958 payments | `73adbecc` | 2776940664 | All 35 held |
| `-mishaps` on `small`: 54,927 payments | `99279f3e` | 2325046526 | All 32 held |
| An outsider's harness: 28 scenarios | The first merge | 29292 and 14398 | 26 held, 1 is bug 46, and 1 goes beyond the margins |
| The same: 12 runs | `99279f3e` | 30926, 8581 and 14626 | 10 held, 1 is bug 146, and 1 goes beyond the margins |
| The same: 4 scenarios | `eace2352` | 20779 | All held |
| The same: 4 scenarios | `73adbecc` | 30686 | All held |

In the two large runs, gateways were ready 0.7 to 1.9 s after a standby's promotion, 1.4 to 18 s after a restore, and 12 to 36 s after the database was emptied. Lost keys were asked again 17,853 times, and always got their first answer.

Each verdict names the last commit on which its main checks ran. The table above shows which were repeated later. From `eace2352` to `73adbecc`, the gateway changed by some 20 lines that break a cycle of modules. "Held" speaks of these runs, and clears no other [known issue](../docs/known-issues.md).

| Ids | What they promise | Verdict | Commit |
| --- | --- | --- | --- |
| S1 to S15 | No fork, confirmed payments last, outputs are spent once, reads and final answers are true, and the bytes are the protocol's | Held | `99279f3e` |
| S16, S27 | An honest node never contradicts itself, and notices lost votes | Held. Rotten votes were aimed at only on the first merge | `99279f3e` |
| S17 to S20, S22 to S26 | Receipts, trust edits, damage, restarts, archives, spending anywhere, submissions and clocks | Held, with archives in folders | `99279f3e` |
| S21 | A node stops at a fork, and refuses another's folder | Held: all eight nodes stopped. But [bug 197](bugs/bug-197-a-watcher-outlives-a-fork.md) is a race that has only been narrowed, so one run proves little | `99279f3e` |
| L1 | Five seconds, at 6,000 a second on 130 validators | **Not checked** at full size. Held at that rate among seven firms | `99279f3e` |
| L2, L19 | The same while nodes crash, lag or lie, and closes do not stall | **Broken: bug 146.** At 500 ms a sync the p99 is 11.3 s, and the longest gap 6.5 s. Held in crashes and beside liars, where the slowest took 1.1 s | `99279f3e` |
| L3 | The same after a blackout | Held among seven firms, also at 6,000 a second | `99279f3e` |
| L4 | An honest quorum always goes on | **Broken: bug 46.** Held through relays and flapping links | The first merge |
| L5, L8 to L10 | Every payment gets a final answer. A returning node verifies what it fetches, slows nobody, and recovers from a bad disk | Held | `99279f3e` |
| L6 | No payment is lost from its lane | Held | `73adbecc` |
| L7 | A node resyncs fast | **Not checked** for a long absence. Held on a thin link | The first merge |
| L11, L12, L21 | A cut-off or overloaded node says so in time, and keeps its payments | Held. An overload of the ledgers held no client over 1.5 s | `99279f3e` |
| L13 to L16, L18, L20, L22 | Nothing crashes a node, edits take effect, an idle network rests, reads go on, tokens and bounds count, no firm is needed, and only members link | Held | `99279f3e` |
| L17 | Upgrades | Held for all nodes together, and an old program stops. One by one is not promised for this release | `99279f3e` |
| W1 to W4 | A wallet pays once, gets a true answer, and accepts and signs only what it should | Held, for the Rust wallet and the SDK | `eace2352` |
| G1 to G7, G9 to G15 | Once for a key, deposits, seals, remittances, webhooks, true answers and books, scopes, the gate, reviews, refunds, the audit log and seeds | Held. A1 has replaced G8 | `eace2352` |
| G16 | Floods hold up no customer | Held for strangers and dust (p99 338 to 345 ms), and for a partner (344 to 473 ms; 350 to 540 in an earlier run). Bug 184 was not aimed at | `eace2352` |
| A1 | Every earlier answer after a restore, failover or copy, with no operator | Held for keys. **Broken for reads: bug 190** is open | `eace2352` |
| A2, A3, A5, A6 | Transfers settle whole and once, balances add up, erased details stay gone, and a whole balance can be spent | Held | `eace2352` |
| A4 | Rivals and partners learn no customer | Held in that no id or name is in a ledger or an offer. Linking payments was **not checked** | `eace2352` |

| Guide | Promise | Verdict | Commit |
| --- | --- | --- | --- |
| [Merchants](../docs/gateway/merchants.md) | Its four promises on requests, holds, refunds and expiry | Held | `eace2352` |
| [Payouts](../docs/gateway/payouts.md) | No row is paid twice, or after an answered pause. Statuses are true. A second token approves, and an unsound request moves nothing | Held | `eace2352` |
| | Other payments go first | **Not checked** | |
| [Treasury](../docs/gateway/treasury.md) | Its four promises on orders | Held, with a copy beside each gateway and ten restores | `73adbecc` |
| | A stolen token cannot redirect money. A funding that is under review is not `completed` | **Not checked** by a run. Someone who read the code found both broken | `73adbecc` |
| | The same beside a lying firm. Expiry, and low balances | **Not checked** | |
| [Directory](../docs/gateway/directory.md) | A token pays its person or nobody, also after restores. A look-up masks the name, and a firm without prefixes hears no number | Held | `eace2352` |
| | Believed prefixes, the daily limits, a token after a new seed, and the best price | **Not checked** | |
| [Running](../docs/gateway/running.md#reloading) | A reload revokes a token for good, also in a stall and at a twin. It fails no request, and a bad file changes nothing | Held | `eace2352` |
| | It renews certificates, and changes rules and partners | **Not checked** | |
| [Payments](../docs/gateway/payments.md), [Remittances](../docs/gateway/remittances.md) | No money follows an old phone number or price, also at a twin. Orders in bulk, and receipts | Held | `eace2352` |

**What the check missed, or got wrong.**

- On `quick`, the second firm's gateways list their own validator twice, and no other node. In the first large run that validator withheld messages, about half of the firm's calls got `try_later` for six minutes, and one block took 227 s.
  Nothing is promised to a gateway whose only node lies. But `progress` held all the same, since it bounds waits only after a fault has ended. So it would also miss such a delay at a gateway that has an honest node.
  The run on `73adbecc` drew the same liar. That firm's confirmed payments fell to about one a second, and one block got `try_later` 80 times in 18 minutes. The check ends a lie only after that block is answered, so it hung.
  That the liar alone caused this is likely, and was not traced. The check should give each gateway a node of another firm.
- The outsider reported L1 beside bug 146, for one payment. That fell due 15 ms before the calm window ended and the disks became slow.
- `gateway-access` and the first `gateway-treasury` failed for want of the scope `treasury`, or of bodies for its routes. They have those now, and no assertion changed.
- `gateway-payee-token` was twice run by mistake on programs that lacked that scope or the look-up, and could not start.
- The large runs have no phone numbers, treasury orders, reloads or changes of price. Only the trials do, on SQLite and with a few clients.

## The verdicts with books in memory, payouts and merchants, 8 January 2027

This checks posting in memory, orders in bulk, batched webhooks, prices sent ahead, payouts, merchants' payments, erasure, receipts and sponsored firms. At the nodes it checks early listing, and admission without a controller.
It was done by a model that wrote none of the programs' code. **A1 is still broken for reads, by [bug 190](bugs/bug-190-a-lagging-copy-denies-a-remittance.md). L2, L4 and L19 are still broken, and S21 now is, by [bug 197](bugs/bug-197-a-watcher-outlives-a-fork.md).**
Within the margins, no run forked, lost a confirmed payment, paid a key twice, changed a final answer or left a wrong balance.

The runs shared 8 cores of a machine whose load was mostly 60 to 145. All data was in memory. The gateways of `6c4975d8` and `b1667b08` ran on nodes without the two changes, and `7ab276c9` has those changes alone.

| Check | Commit | Seed | Result |
| --- | --- | --- | --- |
| Through the gateways, on `quick`: 187,423 keys and 20,600 rows of payouts | `b1667b08` | 1099847514 | 6 of 23 failed, by a fault of the judge. With that mended, the same record held all 23 |
| The same: 10,863 keys | `6c4975d8` | 1938337834 | 3 of 23 failed, by faults of the check |
| The same: 4,374 keys. This is the specimen | `6c4975d8` | 964773043 | All 23 held |
| 45 trials, with the SDK's | `6c4975d8` | | 43 held at once. `gateway-access` and `gateway-receipt` held after mends of the trials |
| `upgrade-together` from `5c0b2fb9`, `gateway-floods` and `partner-flood` | `b1667b08` | | All held |
| An outsider's harness | `7ab276c9` | 530057 and 29639 | 30 of 33 held. The others are bugs 46, 146 and 197 |
| `-mishaps` on `small`: 110,180 payments | `7ab276c9` | 3018408972 | 1 of 32 failed, by a fault of the judge. With that mended, the same record held all 32 |
| `overload` and `half-batches` | `7ab276c9` | | Both held |

**The large run** (`./gateway -network ../networks/quick.toml -rate 300 -orders 200000`) had three firms, each with two gateways on PostgreSQL and 100 customers, and a fourth that lied.
It confirmed 37,938 payments within a firm, 6,357 to a wallet, 36,448 remittances, 36,050 more with an exchange, 1,449 to the liar, 16,469 refunds, 2,330 captures and 15,919 rows. Of 3,488 payment requests, 2,261 were paid.
224,331 calls went in bulk, and 454,627 events came in batches. The liar answered 3,742 offers by lot, and 943 times it declined one and then authorized it. It also announced 3,939 remittances that it never paid.
Of the 56 faults, 8 set books back beside lying validators: at two firms a dump was restored, a standby promoted, the database emptied, and a copy run on old books. No operator's command ran. The back end sent only lost names and payouts' rows again.
Lost keys were asked again 8,629 times, and always got their first answer. Gateways were ready 1.8 and 2.3 s after a promotion, 3.6 and 5.4 s after a restore, and 28 and 74 s after the database was emptied.

Its limits: the desk was honest and its price never changed, so a change of price under load is not checked. No seed changed, and no customer had a phone number. The judge trusts `trellis gateway records` to decrypt.

| Ids | What they promise | Verdict |
| --- | --- | --- |
| S1 to S15 | No fork, confirmed payments last, outputs are spent once, reads and final answers are true, and the bytes are the protocol's | Held |
| S16, S27 | An honest node never contradicts itself, and notices lost votes | Held |
| S17, S18, S19, S24, S25 | Receipts, trust edits, spending anywhere, and submissions | Held |
| S20, S22, S26 | Damage, restarts and clocks | Held |
| S21 | A node stops at a fork, and refuses another's folder | **Broken: bug 197,** for one watcher. All validators stopped, and wrong folders were refused |
| S23 | Archives and pruning | Held under `-mishaps`, with archives in folders |
| L1 | Five seconds, at 6,000 a second on 130 validators | In part: the p99 was 0.8 s at that rate among seven firms. Not checked at full size |
| L2, L19 | The same while nodes crash, lag or lie, and closes do not stall | **Broken: bug 146.** At 500 ms a sync the p99 is 11.3 s, and was 13.5, and the longest gap is 5.3 s, and was 8.0. Held at 200 ms (slowest 4.5 s), in crashes (1.7 s) and beside liars (1.5 s) |
| L3 | The same after a blackout | Held at 6,000 a second among seven firms: the slowest took 1.1 s |
| L4 | An honest quorum always goes on | **Broken: bug 46.** Held through relays and flapping links |
| L5, L6 | Every payment gets a final answer, and none is lost from its lane | Held |
| L7 | A node resyncs fast | In part: held on a thin link. A long absence was not checked |
| L8, L9, L10 | It verifies what it fetches, slows nobody, and recovers from a bad disk | Held, once slowly: a node with rot in several files, its log among them, reopened its store for each of 48 damaged outputs, and was away for 92 s |
| L11, L12, L21 | A cut-off or overloaded node says so in time, and keeps its payments | Held. An overload held no client over 1.5 s. It filled the ledgers, and not the processors |
| L13 to L16, L18, L20, L22 | Nothing crashes a node, edits take effect, an idle network rests, reads go on, tokens and bounds count, no firm is needed, and only members link | Held |
| L17 | Upgrades | Held for all nodes together, and an old program stops. One by one is not promised for this release |
| W1 to W4 | A wallet pays once, gets a true answer, and accepts and signs only what it should | Held, for the Rust wallet and the SDK |
| G1 to G7, G9 to G15 | Once for a key, deposits, seals, remittances, webhooks, true answers and books, scopes, the gate, reviews, refunds, the audit log and seeds | Held. But reading found [bug 193](bugs/bug-193-a-form-passes-for-a-row.md) against G11, and [bug 196](bugs/bug-196-the-base-is-proved-by-any-quorum.md) against G3, which no run here reaches |
| G16 | Floods hold up no customer | Held for strangers and dust (p99 263 to 266 ms), and for a partner (296 to 424 ms). Bug 184 was not aimed at |
| A1 | Every earlier answer after a restore, failover or copy, with no operator | Held for keys. **Broken for reads: bug 190,** at a twin that gets no ledgers while their one database is restored |
| A2, A3, A6 | Transfers settle whole and once, balances add up, and a whole balance can be spent | Held |
| A4 | Rivals and partners learn no customer | In part: no id or name is in a ledger or an offer. No attempt was made to link payments |
| A5 | Erased details stay gone | Held in rows, replies and records, also after a restore. But others found [bug 195](bugs/bug-195-an-erasure-misses-queries.md), which this trial misses |

The gateway's guides have made more promises since those ids were given:

| Guide | Promise | Verdict |
| --- | --- | --- |
| [Merchants](../docs/gateway/merchants.md) | A request is paid at most once, for its amount. A hold is captured at most once, for no more. Neither after its expiry. Their ends are final, and each has its event | Held |
| | Nothing else can spend what a hold reserves | Held, in one trial on rebuilt books |
| | Refunds add up to no more than the payee got | Held |
| [Payouts](../docs/gateway/payouts.md) | One key gives one payout. No row is paid twice, or after an answered pause or cancellation. Each row's status is true. Rows that are sent again go on | Held |
| | A second token approves. An unsound request moves nothing. Other payments go first | **Not checked,** but for a total that the payer lacks |
| [Payments](../docs/gateway/payments.md) | An order in bulk has the same key and answer as alone | Held |
| | A receipt verifies offline, and shows no other payment | Held, within the firm and to a wallet |
| [Webhooks](../docs/gateway/webhooks.md) | A batch is signed, and its events keep their ids | Held. Halving a refused batch was not checked |
| [Remittances](../docs/gateway/remittances.md) | A remittance without a quote trades at the desk's price | Held at one price. The second of grace at a change was **not checked** |
| [Membership](../docs/gateway/membership.md) | A sponsored firm deals like any other. Winding up needs only the seed, and pays once | Held. An expelled sponsor was not checked |
| [Running](../docs/gateway/running.md) | A twin denies nothing that the other has confirmed | Held in 17,199 reads. With the save held up, a twin without ledgers said `try_later` while the other was killed or paused, or the database crashed. See A1 for a restore |
| [Office](../docs/gateway/office.md) | The SQL views equal the books | Held for `balances`, at the end. They now lag behind an answer until its ledger is saved |

**The faults of the check itself.** No limit, workload or seed was changed for the large run or for `-mishaps`, and neither was run again.

| What failed | Cause | Change |
| --- | --- | --- |
| In the large run, 64 payments that were told `expired` seemed paid | Each was a record within a firm that reached a ledger after its request or hold had expired. The guide says that it moves nothing, and the books and the audit agreed. The judge took every such record for paid | It works out each expiry from the records. `trellis gateway records` prints no line for such a lapse, so a supervisor could make the same mistake |
| `reasons`, once in 31,660 | A node repeated a true `conflict` 553 ledgers later. The replay gave only the first rule that the append broke, which had become `basis_too_old` | A conflict may stand in for that one reason, if its basis is true and it names the first conflicting append |
| The first small run | The judge could not read the record `ping`, and expected the liar to hold nothing. The back end ordered a partial refund again under a new key, which rightly paid again | All three were mended. The liar's account must now hold just what it was sent |
| `gateway-access` | It lacked the scope `erase`, and bodies for the new routes | It has them |
| `gateway-receipt` | A receipt whose field `record` is misspelt still proves the append, and says nothing of the payment | A changed receipt may prove the first lines of the same |

Someone who wrote neither read the first two changes. The first is as strict as before. The second passed over every earlier rule, and was narrowed to what the table says. Nobody else has read the other three.

### Again, after the merge

These ran once each on `efbc6330`, which has the nodes' changes and the gateway's together. They ran one at a time, on 8 cores that CI was also using.

| Check | Seed | Result |
| --- | --- | --- |
| `./gateway -rate 150 -hold 2s`, on `small`: 41,829 keys, 2,600 rows and all four setbacks | 2210495130 | All 23 held |
| `. -hold 2s`, on `small`: 109,198 payments | 1548517015 | All 35 held |
| The trials of scopes, erasure, holds, receipts and winding up | | All 5 held |

The outsider's harness and the other trials were not repeated. No run here has what came later: the erasure of remittances within a firm, the removal of `relies_on`, and the bound on each firm's unchecked bytes (`91ae2aeb`).

## The verdicts after the switch to accounts, 8 January 2027

This checks the gateway on its account, repair by exchange, the scheduler and acknowledged batches. It was done by a model that wrote none of the programs' code.
**A1 is broken by the new [bug 190](bugs/bug-190-a-lagging-copy-denies-a-remittance.md). L2, L4 and L19 are still broken, and G16 now is.**
Within the margins, no run forked, lost a confirmed payment, paid a key twice, changed a final answer or left a wrong balance.

**No run had the last commit.** The gateway has had several mends since `be8ac896`, and only four scenarios ran on the node's last change of behaviour, `1ebdb2c8`.
The runs had 4 to 12 cores of a machine whose load was mostly 60 to 150. All data was in memory.

| Check | Commit | Seed | Result |
| --- | --- | --- | --- |
| Through the gateways, on `quick`: 201,139 keys | A working copy of about `0ecd7037`, with the earlier node | 1908919968 | 17 of 18 held. `progress` broke for 11 keys: bug 190 |
| The same on `small`: 40,675 keys | `be8ac896` | 4257077371 | 17 of 18 held. One key met bug 190 |
| The 17 trials of gateways and partners | Builds from about `d8979ba6` to `0ecd7037` | | All held, two of them after a mend |
| The trials of floods at a gateway | `be8ac896` | | Both held |
| An outsider's harness, early | `68d37549`, without acknowledged batches | 578855 | 32 of 37 runs held |
| The same | The nodes of `be8ac896` | 450986 | 22 of 24 held, and 1 goes beyond the margins |
| The same | `162eb8b7` | 364997 | 23 of 25 held |
| The same | `1ebdb2c8` | 505719 | 2 of 4 held. The others were starved, and held with cores to spare |
| The outside check on `small`: 130,689 payments | `162eb8b7` | 3508914231 | All 35 held, by that commit's replay. A later replay was tried first by mistake, and failed at the accounts' new field |
| `overload`, `old-seals`, `half-batches` and `laggard` | `162eb8b7` | | All held |

**The large run** had three firms, each with two gateways on PostgreSQL and 100 customers. It confirmed 47,459 payments within a firm, 8,519 to a wallet, 45,356 remittances, 48,758 more with an exchange, and 12,014 refunds.
It had 38,533 refusals, 489 expiries and 15,974 deposits. Of its 84 faults, 12 set books back beside lying validators: at each firm a dump was restored, a standby promoted, the database emptied, and a copy of a gateway run on old books.
The others killed or paused gateways, databases and nodes, or were those lies and back ends that refused calls. No operator's command ran, and the back end sent only lost names again. Lost keys were asked again 11,331 times, and always got their first answer.
Gateways were ready within 3.3 s of the end of each setback, but an emptied database took 16, 55 and 60 s.

Its limits: **no partner lied in it,** only in the trials. The standby had no log after its base backup, and took over the primary's address. No seed changed, nobody was frozen, and no customer had a phone number.
It made about 175 orders a second, where 300 were asked for. The judge trusts `trellis gateway records` to decrypt.

| Ids | What they promise | Verdict | On |
| --- | --- | --- | --- |
| S1 to S15 | No fork, confirmed payments last, outputs are spent once, reads and final answers are true, and the bytes are the protocol's | Held | `162eb8b7`; four scenarios on `1ebdb2c8` |
| S16, S27 | An honest node never contradicts itself, and notices lost votes | Held | `be8ac896` |
| S17, S18, S19, S24, S25 | Receipts, trust edits, spending anywhere, and submissions | Held. Bug 177 was not aimed at | `162eb8b7` |
| S20, S22, S26 | Damage, restarts and clocks | Held, in one scenario each. `-mishaps` was not run | `be8ac896` |
| S21 | A node stops at a fork, and refuses another's folder | The first held. The second was not checked | `be8ac896` |
| S23 | Archives and pruning | **Not checked** | |
| L1 | Five seconds, at 6,000 a second on 130 validators | In part: held at that rate in a trial's small network | `162eb8b7` |
| L2 | The same while nodes crash, lag or lie | **Broken: bug 146.** At 500 ms a sync the p99 is 13.5 s, and was 10.6. At 200 ms it was 5.1 s, and 4.4 s on `1ebdb2c8`, where all four lies held too (slowest 1.1 s). Bugs 148 and 166 were not aimed at | `162eb8b7` |
| L3 | The same after a blackout | Held at a light load. Not checked at 6,000 a second | `162eb8b7` |
| L4 | An honest quorum always goes on | **Broken: bug 46.** Held through relays. Bug 163 was not aimed at | `be8ac896`; relays on `162eb8b7` |
| L5, L6 | Every payment gets a final answer, and none is lost from its lane | Held. Bug 161 did not show in four runs | `1ebdb2c8` |
| L7 | A node resyncs fast | In part: held on thin links. A long absence was not checked | `162eb8b7` |
| L8, L9, L10 | It verifies what it fetches, slows nobody, and recovers from a lost disk | Held | `162eb8b7` |
| L11, L12, L21 | A cut-off or overloaded node says so in time, and keeps its payments | Held. An overload held no client over 1.9 s | `162eb8b7` |
| L13, L14, L15, L16, L22 | Nothing crashes a node, edits take effect, an idle network rests, reads go on in a stall, and only members link | Held | `162eb8b7` |
| L17, L18 | Upgrades; tokens and bounds | **Not checked** here. CI has trials of L18, and of an old program that stops | |
| L19 | Closes do not stall | **Broken: bug 146,** by a gap of 8.0 s at 500 ms a sync | `162eb8b7` |
| L20 | No central operator | Held without one firm. A firm's own quorum set is left to CI's trial | `162eb8b7` |
| W1, W2 | A wallet pays once for a key, and gets a true answer | Held for the Rust wallet. The SDK was not checked | The nodes of `be8ac896` |
| W3, W4 | A wallet accepts and signs only what it should | **Not checked** here. CI has their trials | |
| G1, G2, G4 to G7, G11 to G14 | Once for a key, deposits, remittances, webhooks, true answers and books, the gate, reviews, refunds and the audit log | Held, through all four setbacks | `be8ac896` |
| G3, G9, G10 | Only seals are believed, nothing new in a stall, and scopes and partners | Held | About `d8979ba6` |
| G8 | Restored books stop paying | Gone. A1 replaces it | |
| G15 | Seeds, freezes and IVMS101 | Held | `be8ac896` |
| G16 | Floods hold up no customer | **Broken: [bug 184](bugs/bug-180-to-184-gaps-of-the-new-gateway.md),** which was not tried again. Held for strangers with dust to one customer (p99 259 to 272 ms), and for a partner (259 to 282 ms) | `be8ac896` |
| A1 | Every earlier answer after a restore, failover or copy, with no operator | **Broken: bug 190,** for refunds at a copy that lags. Otherwise held | `be8ac896` |
| A2, A3 | Transfers settle whole and once, and balances add up | Held, after every ledger | `be8ac896` |
| A4 | Rivals and partners learn no customer | In part: no id or name is in a ledger, and an offer has no id or address of its sender. No attempt was made to link payments | `be8ac896`; offers about `d8979ba6` |
| A5 | Erased details stay gone | In part: a name and a number that were removed are in no reply of a restored image. Rows were not read, and no route erases a customer | About `d8979ba6` |
| A6 | A whole balance can be spent at once | Held, for 101,600 outputs | About `d8979ba6` |

**Every other run that did not hold:**

| Run | What happened | Afterwards |
| --- | --- | --- |
| `lies_and_lost_disks`, early | L4: a wiped watcher confirmed nothing for 33 s while its firm's validator flooded. The same seed held on `7f913fb3` | A flooder's fines fell on its whole firm. Mended in `943d1396`, and held with both later seeds |
| `all_disks_200_ms`, early and on `162eb8b7` | L2: the p99 was 6.3 and 5.1 s, against 4.3 s on `7f913fb3` | See L2 above. It is one run, and 0.3 s from the limit at its slowest |
| `liars` and `all_disks_200_ms`, on `1ebdb2c8` | L2, with eight scenarios on four cores. The harness itself sent its load 6.3 and 3.5 s late, and beside the liars no gap between ledgers passed 0.5 s | Repeated once, with the same seed and the cores to themselves. The load was under 0.1 s late, and both held |
| `names_fail`, `names_move`, early | They ran side by side by mistake, and share a hosts file | The first held without the other on `162eb8b7`. The second was not run again |
| `gateway-restore`, `partner-recall` | A restored payee's firm never asked for a remittance's lost details | Mended by `fb486258`, and held |
| Four small runs through the gateways | No verdict. Two had a stale or broken build, one was stopped in a slow audit, and one reached no expiry | The schedule now leaves remittances open in its stall. The next run held all 18, and is the specimen |

## A verdict for every promise, 8 January 2027

This checks protocol 2, the rollback margin, attestations, one pace, the lane window and writes that do not block the replica. It was done by a model that wrote none of the programs' code.
**On `1973b566`, L2, L4, L6 and L19 are broken.** L2, L4 and L19 broke at `5c0b2fb9` too, as did L13 and L16, which now hold. **L6 is new, as bug 161.**
Within the margins, no run forked, lost a confirmed payment, spent an output twice or gave a wrong final answer.
Nothing here checks a later commit, and `731e6eed` has since changed the lane window of a busy node.

| Check | Early, with seed 317289 | `1973b566`, with seed 389102 |
| --- | --- | --- |
| An outsider's harness, on 8 or 10 nodes | 89 runs: 78 held, 9 did not, and 2 go beyond the margins | 67 runs: 61 held, 5 did not, and 1 goes beyond the margins. 1.16 million payments, 3.8 million answers |
| The outside check on `small` | All 33 held, with 160,781 payments | All 35 held, with 143,203 payments, accounts among them |
| `-mishaps` | All 30 held | All 32 held |
| Through the gateway | All 16 held | All 16 held, with 13,033 payments |
| The trials, with `-sdk` | All 36 held | All 37 held |
| The trials that need `-timed`, upgrading from `5c0b2fb9` | Not run | 10 held, and `upgrade` did not (L17 below) |
| Gray failures on `small`, at 1,000 payments a second | One, which held | Seven, in the second table below |
| Inputs that showed bugs 132 to 138 and 154 | All passed, on `b4c0baa2` | All passed |

"Early" is a draft of `728b7313`, with the new writes and one pace, but without accounts in the mempool or the mend of bug 160. Each of the harness's 107 scenarios ran on one of the two.
The 42 that ran only early are mostly of rot, clocks, restarts, lost disks, rest and thin links. Ten more runs, on `b4c0baa2`, tried the adapted harness, and held.
The runs had 4 or 8 cores of a shared machine, whose load was 60 to 180 early on, and 14 to 80 later. All data was in memory, with slow syncs injected, and a power cut is the lab's.

| Ids | What they promise | Verdict |
| --- | --- | --- |
| S1, S2, S3 | No fork, and a confirmed payment lasts and reaches every node | Held, also for power cuts on slow disks. Each of 92 dead folders had every ledger that its node had named. A hung disk confirmed nothing, and a liar beside a restored machine forked nothing |
| S4, S5 | An output is spent once, and the second spend is refused | Held, also for 720 pairs of rivals across cuts |
| S6, S7, S8 | Ledgers are a chain, no node goes backward, and reads are true | Held, also with `Trellis-Min-Ledger`. A snapshot with the machine's memory was not tried |
| S9, S10, S11, S12, S13, S14, S15 | No confirmation without a quorum, final answers stand, only owners spend, money is conserved, and the bytes are the protocol's | Held |
| S16, S27 | An honest node never contradicts itself, and notices lost votes | Held for rotten journals and old folders, and for power cuts beside a witness with syncs under way. A machine that is restored with its vote mark now counts against the rollback margin, and was not held to these |
| S17, S18, S19 | Receipts, and trust edits | Held. With a rollback margin of 1, no map came in that two firms could split. No run aimed at a change that only attestations prove |
| S20, S22, S23, S24, S25, S26 | Damage, restarts, archives, spending anywhere, submissions and clocks | Held, with pruning. S3 buckets were not tried |
| S21 | A node stops at a fork, and refuses another's folder | Held. A whole quorum that was restored with its marks forked, and nodes of both chains stopped |
| L1 | Five seconds, at 6,000 a second on 130 validators | In part: held at that rate on ten nodes. 130 validators were not tried |
| L2 | The same while nodes crash, lag or lie | **Broken: bug 148, and what is left of 146.** It held for crashes, relays and all four lies (slowest 2.2 s), and for two lies at 6,000 a second (1.0 s) |
| L3 | The same after a stall or a blackout | Held, also at 6,000 a second (slowest 1.4 s). An overload is no stall, and is bug 147 below |
| L4 | An honest quorum always goes on | **Broken: bug 46,** whenever a validator with amnesia is needed |
| L5 | Every payment gets a final answer | Held |
| L6 | No payment is lost from its lane | **Broken in one run of two: bug 161** |
| L7 | A node resyncs fast | In part: held at 400 kbit/s, and for 1,200 ledgers with 2 million payments (2.2 s). The hour's 20 million were not tried |
| L8, L9, L10 | It verifies what it fetches, slows nobody, and recovers from a lost disk | Held. L9 broke twice early on, on starved cores |
| L11, L12, L21 | A cut-off or overloaded node says so in time, and keeps its payments | Held. No client was held over 1.5 s at a cut, or over 2.0 s in an overload |
| L13 | Nothing crashes a node | Held, also with no file descriptors left at any node |
| L14, L15, L18, L20, L22 | Edits take effect, an idle network rests, tokens and bounds, each firm's own quorum set, and only members link | Held |
| L16 | Reads go on in a stall, and `/ready` is true | Held. `/ready` failed about 2 s after a disk hung |
| L17 | Upgrades | In part: all nodes together go on from the folders of `5c0b2fb9`, and an old program stops rather than fork. One by one fails, as wire 13 says that it will |
| L19 | Closes do not stall | **Broken: bugs 146 and 148,** by gaps of 9.5 and 5.03 s |
| W1, W2, W3, W4 | Wallets pay once for a key, and accept and sign only what they should | Held. A stale journal was not tried from outside |
| G1, G2, G3, G4, G5, G6, G7, G9, G10, G11, G12, G13, G14, G15 | The gateway's promises | Held. G1 to G5 still assume a database that keeps its commits, and bugs 126 to 131 were not aimed at |
| G8 | Restored books stop paying | Held for a restored dump and a restored image. A failover (bug 126) was not tried |
| G16 | Floods hold up no customer | Held. The p99 went from 234 to 235 ms beside a partner's flood |
| A2 | A transfer settles whole, once, and only if authorized | Held, for 1,059 settled transfers, with cloned and restored writers |
| A1, A3, A4, A5, A6 | What gateways gain from accounts | Not tried, since they are not built |

| Fault, in seconds | p99 at `5c0b2fb9` | p99 now | Slowest | Longest gap |
| --- | --- | --- | --- | --- |
| Every sync takes 100 ms | 32.0 | 2.4 | 2.7 | 0.7 |
| One sync in 200 takes 2 s | 24.6 | 4.0 | **5.2** | 2.1 |
| One firm's syncs take 2 s | 5.7 | 1.3 | 4.3 | 0.5 |
| All links lag 300 ms | 8.3, 11.7 | 2.8 | 3.1 | 1.1 |
| One firm's large packets vanish | 5.4 | 4.8 | **17.7** | 0.7 |
| 40% loss into three needed firms | 31.0 | **29.0** | **34.6** | **5.03** |
| The 8 s after an overload of 45,000 a second, for nodes that carry about 22,000 (bug 147) | | **5.3** | **11.1** | 0.9 |
| Every sync takes 200 ms, at 50 payments a second on eight nodes | 21.6 | 3.8 | 4.1 | 3.5 |
| The same with 500 ms | | **10.6** | **11.8** | **9.5** |

In the 45 s after those 8, the overload's p99 was 1.1 s. Each is one run. The figures of `5c0b2fb9` are from an earlier check with other seeds.

**Bug 161: a watcher's payments expired though it was back in time.** It said `pending` of four payments, and 1.3 s later was not heard for 5.7 s. It was back 11 s before they expired, and ledgers closed meanwhile.
Two reached a ledger 2 s too late, and two none. Nobody sent them again, and no answer was wrong. The cores were so starved that the harness itself paused for about 20 s, and ledgers came over a second apart.
The scenario held early, in one repeat with the same seed, and in one run of `5c0b2fb9` beside that repeat. Those passes mend nothing, and the cause is not traced.

**Every other run that did not hold:**

| Scenario | What happened | Afterwards |
| --- | --- | --- |
| `needed_node_has_amnesia` (both), `two_empty_then_two_down_at_once` (early) | Bug 46 | A stated limit |
| `all_disks_500_ms` (both) | Bug 146. Its two late payments of the calm window (L1) fell due within 0.02 s before the fault | Open |
| `backups_beside_a_survivor` (early) | It expects a fork, but the restored nodes wait for an override, as at `5c0b2fb9` | A twin that restores the marks too now tests S21 |
| `thin_watcher_light`, `thin_validator_busier` (early) | L9: the slowest payments took 8.0 and 6.8 s, at a load of about 100 | Both held on `1973b566`, and the first in an early repeat |
| `thin_watcher_busier`, `validator_idle_at_2_mbit` (early) | No verdict. One measured too much traffic for its link. In the other no node linked through the harness's proxy in 12 s, which was not traced | Both held in a repeat |
| `archives` (early) | No verdict: the harness's 600 s ran out while it read the ledgers back | Held on `1973b566`, in 367 s |
| `names_fail` | A node never linked again. `names_move` ran beside it, and had rewritten the hosts file that they shared | Held alone |
| `names_move` | Three payments took over 5 s. They fell due within 0.05 s before the scenario stopped every node | Not run again, and not counted against L2 |

**What a harness must change.** No check was loosened. All 27 doctored records are still caught, and so are those of the outside check's own tests.

- A charter needs `rollback_margin = 0` where a scenario loosens the map to three of five, or shrinks it below five firms. All other scenarios run with the default, and S18 is then judged for two firms that vote twice.
- Under protocol 2 the window is `max_open_slots`, whatever `ledger_ms` says. Scenarios of 3 s ledgers now set it to 1, and their slots follow each other at once.
- Without accounts, the bytes of ledgers and the state hash need no change.
- Syncs in memory are instant, so a plain power cut hardly ever finds a write under way. Nine new scenarios slow or hang the syncs first, restore the vote mark too, or name a ledger. One of them is a control, in which a folder that is a second old is noticed.

## A short check of `5e851aa2`, 3 January 2027

After the whole check of `d0215fa3` in the next section, the gateway changed (bugs 24, 26 and 121), and the node changed a little (bugs 47, 115 and 120).
**Findings A and B of that section have since been mended,** A as part of [bug 47](bugs/bug-47-a-thin-link-filled-with-copies.md#a-bug-that-this-mend-caused) and B as [bug 121](bugs/bug-121-a-refund-was-not-found.md).
Someone who wrote none of the programs' code then ran these checks on `5e851aa2`, once each and with no change to a scenario or a bound. All of them held.

| Check | Seed | Size | Verdict |
| --- | --- | --- | --- |
| Through the gateway | 84263, which showed B | 14,859 payments | All 16 held, with `restore` |
| The outside check on `small` | 313320 | 112,665 payments | All 33 held |
| The trials, with `-sdk` | | 36 | All held |
| The harness's `thin_and_relayed`, which showed A | 84263, 313320 | 3,997 payments | Both held. Once level, the thin node confirmed a payment in 3.6 and 0.3 s |
| The harness's `relays_to_laggards`, which showed half of C | 84263 | 2,712 payments | Held. The slowest of 566 timed payments took 3.3 s |

They ran side by side on 18 cores of a shared machine, whose load was 27 to 67 on 32 cores. A and C had shown at loads of 113 to 150, and the scenario of A has held on a calmer machine without the mend too.
So these runs do not prove that mend. Nor does one run prove the mend of B, which needs a refund to be retried at just the right moment, since a seed does not fix the timing.

**Not run on this commit:** the harness's other 94 scenarios, `-mishaps`, and the 11 trials that need `-timed`, among them `upgrade` and `partner-flood`. Nothing here aimed at bugs 24, 26, 115 or 120, or ran on 130 validators.
So the verdicts below on S16, S27, L17 and G16, on bug 46 (L4) and on bug 111 (L2) were not checked again.

## A verdict for every promise, 3 January 2027

Before the bugs of 0.1.0 were mended, the 69 promises that the brief and the documents then made were listed, each with an id. This is how the programs of `d0215fa3` keep them, as checked by someone who wrote none of
their code. **Sixty-two held, as far as the table says that they were tried, and seven are broken:** S16, S27, L2, L4, L7, L17 and G16. L2 and G16 broke in one run of three each, on a very busy machine. **L7 is newly broken, by A below.**
Within the safety margin, no run forked, lost a confirmed payment, spent an output twice or gave a wrong final answer about a payment. Of what was changed after `d0215fa3`, only the table's last row and the section above check anything.

| Check | Seed | Size | Verdict |
| --- | --- | --- | --- |
| An outsider's harness, with 96 scenarios on 8 or 10 nodes | 84263 | 1,234,917 payments applied, 4,238,806 answers checked | 89 held, 5 did not, and 2 go beyond the margin |
| The outside check on `small` | 84263 | 121,983 payments | All 33 held |
| `-mishaps` | 84263 | 50,532 payments | All 30 held |
| Through the gateway | 84263 | 13,415 payments | 15 held, and **`restore` broke** (B below) |
| [The trials](../outside-check/PROMISES.md#checked-by-the-trials), with `-sdk` | | 36 | All held |
| The trials that need `-timed` | | 11 | 9 held, and **`upgrade` and `partner-flood` broke** |
| The three timed ones that had newly broken, twice more, each beside a run on `bba411b8` | 84263, 84264 | 12 runs | The scenario of A broke both times, and all else held |
| Six scenarios of relays and failing firms, on the later `583df5c8` (load 24 to 33) | 84263 | 24,270 payments | 5 held, that of A only after 24.7 s. **A needed node that silently lost two links broke L2,** as on `bba411b8`: 7 of 819 payments took over 5 s, and the slowest 5.2 s (bug 111) |

All ran on 14 cores of a shared machine, whose load was otherwise 60 to 160 on 32 cores. So a timed promise that held did so on a busy machine, and one that broke narrowly might hold on a calm one.
Every check of [the section below](#the-verdicts-on-bba411b8) was run again, with no change to a scenario or a bound. "As below" means the same verdict for the same cases, and that what was not tried there was not tried here.

| Ids | What they promise | Verdict on `d0215fa3` |
| --- | --- | --- |
| S1, S2, S3 | No fork, and a confirmed payment lasts and reaches every node | Held, as below |
| S4, S5 | An output is spent once, and the second spend is refused | Held, also for 720 pairs of rivals across cuts |
| S6, S7, S8, S9, S10, S11 | Ledgers, reads and final answers are true and stand. No confirmation without a quorum | Held, as below |
| S12, S13, S14, S15, S25 | Only owners spend, money is conserved, the bytes are the protocol's, and spoiled copies change nothing | Held, as below |
| S16, S27 | An honest node never contradicts itself, and notices votes that it has lost | **Broken: what is left of bug 5,** as below |
| S17, S18, S19 | Receipts, and trust edits | Held, as below |
| S20, S21, S22, S23, S24, S26 | Damage, forks, restarts, archives, spending anywhere, and clocks | Held, as below |
| L1 | Five seconds, at 6,000 a second on 130 validators | Held at that rate on ten nodes (slowest 0.8 s, load 75 and 105). **Not tested on 130 validators** |
| L2 | The same while nodes crash, lag or lie | **Broken narrowly, by C,** behind relays to laggards. It held under crashes and all four lies, and at 6,000 a second beside a flood and bad signatures (1.0 s, load 94). With ledgers 3 s apart it held under crashes and one lying firm (4.6 s). When a needed node silently lost two links, it held in the one run of each pace: barely at the network's own (5.0 s, load 131), and with 4.0 s at 3 s, where it was 7.9. Two lying leaders in a row (bug 111), a leader that aims at a payment (113), a firm's burst (115) and a flood of 30 MB a second (79) were not tried |
| L3 | The same after a stall or a blackout | Held after blackouts, also at 6,000 a second (slowest 1.3 s). It held after a shortage of bandwidth too (3.8 s), but in one run at a load of 60, where it broke at 130, so that shows no mend of bug 80. A stall at 6,000 a second was not tried |
| L4 | An honest quorum always goes on | **Broken: bug 46,** as below, and at one node **by A** |
| L5, L6 | Every payment gets a final answer, and none is lost from its lane | Held, as below |
| L7 | A node resyncs fast | **Broken by A:** behind a thin link and relays, a validator gets level but takes no payment. It held at 400 kbit/s with all links, on all faster links, and beside a liar. After 1,615 ledgers and 2 million payments, a validator voted and had all in 4.0 s, and with an empty disk in 5.6 s. The hour's 20 million, a link that shrinks and sixteen validators were not tried, so neither was the ending of links (bug 47) |
| L8, L9, L10 | It verifies what it fetches, slows nobody, and recovers from a lost disk | Held, as below |
| L11, L16, L21 | A cut-off node says so, answers reads, and keeps its payments | Held, as below. The node of A, which said `stalled`, is not counted as a healthy one |
| L12 | An overload is refused and shared | Held. No client was held over 2.8 s (load 143) |
| L13, L14, L15 | Nothing crashes a node, edits take effect, and an idle network rests | Held, as below |
| L17 | Nodes are upgraded one by one, and an old program stops rather than fork | **Broken: bug 89,** as below |
| L18, L20, L22 | Tokens and errors, each firm's own quorum set, and only members link | Held, as below |
| L19 | Closes do not stall | Held. The longest gap was 4.3 s, when a needed node silently lost two links. With ledgers 3 s apart, that gap was 3.1 s, where it was 6.4 |
| W1, W2, W3, W4 | Wallets pay once for a key, and accept and sign only what they should | Held, as below. Equal orders under two keys through a node that lags (bug 116) were not aimed at |
| G1, G2, G3, G4, G5, G6, G7, G9 | A key pays once, a deposit is credited once, only seals are believed, webhooks come, and the books equal the ledger | Held, as below. A payment to several addresses of one customer (bug 26) was not aimed at |
| G8, G12 | Restored books stop paying, and held money stays | Held as listed, since none of 242 forgotten keys paid. But paused books gave one false answer (B). **Only two trials give a beacon money,** so the withholding of decisions (bug 24) was not tried under load, nor against a snapshot with memory |
| G10, G11, G13, G14, G15 | Scopes, the gate, refunds, the audit log, and seeds | Held, as below, but not across midnight |
| G16 | Floods hold up no customer | **Broken once, by C,** under a partner's flood. It held for strangers and dust (p99 420 ms, and 358 in peace, load 134) |

Beyond the margin, the same two scenarios fork as below.

**What was new.** None of it moved money wrongly.

- **A: a validator behind a thin link and relays gets level, and then refuses every payment.** It had 400 kbit/s and no links to two of its peers, among five firms. It was level after 37 to 44 s, and followed the ledgers without voting.
  But it had taken itself for cut off while it caught up, and answered a fresh payment `stalled` for all of 30 s, until its link was widened. The other nodes were not slowed. That happened in three runs of three, and on `583df5c8` the payment waited 24.7 s.
  On `bba411b8` it confirmed the payment within 3 s in three runs of three, two of them side by side with these. So the cause is probably the last mend of [bug 47](bugs/bug-47-a-thin-link-filled-with-copies.md), which was not traced.
- **B: restored books deny a remittance that they have yet to find again.** A back end asked for a refund just before a restore, and sent the request again while the restored books were paused.
  It got `not_found`, which says not to retry, and should have got `paused`. The answer did not say `unpaid`. By reading, a refund looks up its remittance before anything asks whether the books are ready, and did so on `bba411b8` too.
- **C: two timed misses that did not repeat.** Each was then run twice more, side by side with `bba411b8`. The repeats were a little slower on the newer programs, but they are too few to tell.

  | Case | The miss | The repeats | Beside them, on `bba411b8` |
  | --- | --- | --- | --- |
  | Exactly a quorum, relays, and a lag of 300 ms: the slowest payment | 5.4 s, and 2 of 633 over 5 s (load 113) | 3.2 and 4.0 s (load 147) | 3.0 and 2.6 s |
  | The customers' p99 before and in a partner's flood | 450 and 1,045 ms (load 133 to 143) | 239 and 303 ms, 235 and 310 ms (load 93 to 105) | 244 and 272 ms, 239 and 292 ms |

**Two runs gave no verdict.** The first runs on `small` and of `-mishaps` began in the same second with one seed, and so shared a folder. One could not found its network, and the other could not read its record. Both were run again with that seed.

## The verdicts on `bba411b8`

This is how the programs of that commit kept the same 69 promises earlier on that day, as checked by someone who wrote none of
their code. **Sixty-two held, as far as the table says that they were tried, and seven are broken:** S16, S27, L2, L3, L4, L17 and L19.
Within the safety margin, no run forked, lost a confirmed payment, spent an output twice or gave a wrong final answer. Nothing that was changed after `bba411b8` is checked in this section.

| Check | Seed | Size | Verdict |
| --- | --- | --- | --- |
| An outsider's harness, with 96 scenarios on 8 or 10 nodes | 60317 | 1,250,470 payments applied, 4,479,779 answers checked | 88 held, 6 did not, and 2 go beyond the margin |
| Repeats of the scenario of A below | 710011 to 710013 | 3 runs | 2 held |
| The outside check on `small` | 830803201 | 114,728 payments | All 33 held |
| `-mishaps` | 3595062262, 60317 | 44,322 and 45,597 payments | All 30 held in both |
| Through the gateway | 1412913420, 60317 | 12,323 and 14,957 payments | All 16 held in both, the first once a mistake of the judge was mended, as is said below |
| [The trials](../outside-check/PROMISES.md#checked-by-the-trials), with `-sdk` | | 36 | All held |
| The trials that need `-timed` | | 11 | 10 held, and **`upgrade` broke** |

All ran on six cores of a shared machine, whose load was 45 to 330 on 32 cores. So a timed promise that held did so on a busy machine, and one that broke narrowly might hold on a calm one.

| Ids | What they promise | Verdict on `bba411b8` |
| --- | --- | --- |
| S1, S2 | No fork, and a confirmed payment lasts | Held in all runs within the margin, and in every trial |
| S3 | A confirmed payment reaches every node | Held, also in the state of bug 114 (B below) |
| S4, S5 | An output is spent once, and the second spend is refused | Held, also for 720 pairs of rivals across cuts |
| S6, S7, S8 | Ledgers are a chain, no node goes backward, and reads are true | Held |
| S9, S10, S11 | No confirmation without a quorum. Final answers stand, and their reasons are true | Held |
| S12, S13, S14 | Only owners spend, money is conserved, and the bytes are the protocol's | Held, also beside a hostile colleague, and for the outcomes that 63,495 values named |
| S15, S25 | A spoiled copy changes nothing. Each payment of a submission gets one line | Held, for 10,683 spoiled copies |
| S16, S27 | An honest node never contradicts itself, and notices votes that it has lost | **Broken: what is left of bug 5.** From an image with its vote mark, while its only witness was not heard, a node contradicted itself. Backups of the data folder, rotten journals, and images among peers that answer were all noticed |
| S17 | A confirmed payment has a receipt, and nothing else has | Held for 2,274 receipts, and against two retired keys of four. What is left of bug 38 was not tried |
| S18, S19 | No unsafe edit takes effect. Edits need their keys, and work once | Held. What a firm is owed was not tested |
| S20, S26 | Damaged data is never served. Clocks and watchers move nothing | Held, also with sectors that cannot be read |
| S21 | A node stops at a fork, and refuses another's folder | Held. After a fork beyond the margin, the nodes of both sides stopped |
| S22 | A restart loses nothing, and nobody crosses it unawares | Held for four unproved restarts, a proved one, a half-installed one, and a lost disk after one. What is left of bug 39 was not tried |
| S23 | Pruning loses nothing, and an archive is enough | Held, also with archives that were missing, full or rotten. Slow archives and S3 were not tried |
| S24 | Confirmed money can be spent anywhere | Held |
| L1 | Five seconds, at 6,000 a second on 130 validators | Held at that rate on ten nodes (slowest 0.8 s, load 45 and 86). **Not tested on 130 validators** |
| L2 | The same while nodes crash, lag or lie | **Broken by A,** when a needed node silently loses two links. It held under crashes and all four lies, behind relays that were already in use (slowest 3.3 s), and at 6,000 a second beside a flood and bad signatures (1.2 s, load 80). With ledgers 3 s apart it held under crashes and one lying firm (4.7 s). Two lying leaders in a row (bug 111), a leader that aims at a payment (113) and a flood of 30 MB a second (79) were not tried |
| L3 | The same after a stall or a blackout | **Broken after a shortage of bandwidth: bug 80.** Of 6,990 payments that fell due 8 to 15 s afterwards, 201 took over 5 s, and the slowest 7.0 s (one run, load 130). After blackouts it held, also at 6,000 a second (slowest 1.4 s). A stall at that rate was not tried |
| L4 | An honest quorum always goes on | **Broken: bug 46,** in two scenarios in which a validator with amnesia is needed. Those that end such a stall by the override count under L10. It held beside a silent relay and withheld seals |
| L5, L6 | Every payment gets a final answer, and none is lost from its lane | Held, also for 3,114 that were sent once |
| L7, L8 | A node resyncs fast, and verifies what it fetches | Held beside a liar, and behind 400 kbit/s of which the ledgers took two fifths, also without links to two peers. After 1,357 ledgers and 2 million payments, a validator voted and had all in 3.4 s, and with an empty disk in 2.1 s. The hour's 20 million were not run. A link that shrinks and sixteen validators (bug 47) were not tried |
| L9 | It does not slow the others | Held, also with ledgers 3 s apart (slowest 4.3 s) |
| L10 | A node with a lost, old or damaged disk recovers by itself | Held: each voted again, and each override that a node named ended its stall |
| L11, L16, L21 | A cut-off node says so, answers reads, and keeps its payments | Held for 105 requests (longest 1.4 s), and at a node that had long been running for 60 ms at a time, 1.7 s apart. The other cases of bug 83 were not tried |
| L12 | An overload is refused and shared | Held. No client was held over 3.0 s (load 85) |
| L13 | Nothing crashes a node | Held. Of a liar's 46 MB of junk, a node stored no more than that firm's share |
| L14 | Safe edits and motions take effect | Held |
| L15 | An idle network rests, and wakes at once | Held, also with a firm down |
| L17 | Nodes are upgraded one by one, and an old program stops rather than fork | **Broken: bug 89.** A new node does not link with 0.1.0. An upgrade of all together held, and so did the old program's stop |
| L18 | Tokens, origins, rates and errors | Held. Of the bounds, only that on a body was tried |
| L19 | Closes do not stall | **Broken by A,** with ledgers 3 s apart: no client saw a new ledger for 6.4 s. The gaps are now measured wherever payments are timed, and no other passed 5 s |
| L20, L22 | Each firm's own quorum set governs its nodes, and only members link | Held |
| W1, W2 | A wallet pays once for a key, and comes to a true answer | Held for 7 orders of `trellis wallet`, and 60 of the SDK |
| W3, W4 | It accepts only what seals prove, and signs only for its own choice | Held for `trellis wallet` and the SDK. The SDK's rulebooks and joint addresses were not tried, nor a browser |
| G1, G2, G4, G6 | A key pays once, a deposit is credited once, a remittance is whole, and answers are final | Held, also beside lying desks, senders and payees |
| G3, G9 | A gateway believes only seals, and takes on nothing in a stall | Held |
| G5, G7 | Webhooks come, and the books equal the ledger | Held. `partner-recall`, which broke on `e8b0914a`, now holds. What is left of bugs 26 and 29 was not tried |
| G8, G12 | Restored books stop paying, and held money stays | Held for a dump, images with and without a beacon, and empty books. What is left of bug 24 was not tried |
| G10 | Scopes, partners and privacy | Held, also against 483 spoiled messages |
| G11, G13, G14, G15 | The gate, refunds, the audit log, and seeds, freezes and IVMS101 | Held, and daily limits did so across midnight too |
| G16 | Floods hold up no customer | Held for strangers and dust (p99 297 ms, and 242 in peace, load 110), and for a partner's flood (453 and 315 ms, load 77) |

Beyond the margin, a quorum that is put back from images forks, and so does a network whose disks are all put back and then overridden, as the documents say.

**What was new.** None of it moved money wrongly.

- **A: finding a relay can take over 5 s at the network's own pace too.** Two firms of seven were down, and under load a third silently lost its links to two of the other four. One slot then took 4 to 5.5 s. In four runs, at a load of about 90,
  the slowest payment took 5.3, 6.0, 4.9 and 4.4 s, and 7, 27, 0 and 0 of about 780 took over 5 s. With ledgers 3 s apart, 51 of 816 did, and the slowest took 7.9 s.
  [Bug 111](bugs/bug-111-slow-ledgers-and-failing-firms.md) names this fault only for spaced ledgers. The earlier checks began to time payments 8 s after such a cut, so nothing shows that it has got worse.
- **B: the mend of bug 114 holds on real processes.** The seed that first showed it, 3595062262, now holds. But its three faults fell on different nodes this time, so that shows little. A new scenario restores a node from its archive,
  has it fetch the pruned ledgers again, gives it an empty archive that it refuses, and flips three bits in those ledgers' index. On `e8b0914a` the node did not serve ledger 22 for a minute. On `bba411b8` it served all.

**What was changed in the checks.** No bound was raised.

- The harness was adapted afresh from its form for 0.1.0, so it lacks some of the earlier 110 scenarios: slow archives, a deleted log, damaged labels, a lost index, an early motion, a link that shrinks, and the peak on two cores.
  It reads a value's outcome and requires the right one, reads `MoreApprovals`, gives `--restarts-in` after a restart, and allows `unknown` of a node while a scenario has turned its indexes off.
  The fork beside a survivor now puts the vote marks back too. Ten scenarios are new to that form, and so is the measure of gaps between ledgers.
- The first run through the gateway crossed midnight in UTC, and its judge said that `limits` broke. It counted a payment on the day of the first request, though two were signed on a retry after midnight.
  By the day of signing, that customer paid 446.35 and 455.05 of its 500. The judge now takes the gateway's `created_ms` if that lies between the first request and the payment's ledger, which changes nothing within one day. The same record then held.

## The verdicts on `e8b0914a`

This is how the programs of that commit kept the same 69 promises on 2 January, as checked by someone who wrote none of
the programs' code, and who read the gateway's in order to lie to it as a partner. **Sixty-three held, as far as the table says that they were tried, and six are broken:** S3, S16, S27, L3, L4 and L17.
Within the safety margin, no run forked, lost a confirmed payment, spent an output twice or gave a wrong final answer.

**Every verdict is from `e8b0914a`.** Nothing that was changed after it has been checked, and so neither have the later mends of A, B and C below. The programs of `eb416b00` were checked first, and the text says where they differ.

| Check | Programs | Seed | Size | Verdict |
| --- | --- | --- | --- | --- |
| An outsider's harness, with 110 scenarios on 8 or 10 nodes | `e8b0914a` | 48611 | 2,161,328 payments applied, 6,053,556 answers checked | 100 held, 8 did not, and 2 go beyond the margin |
| Repeats of 5 of them | `e8b0914a` | Various | 8 runs | 5 held, and the 3 of the shortage did not |
| The 65 that are not timed | `eb416b00` | 73019 | | 60 held, 3 showed bugs 5 and 46, and 2 go beyond the margin |
| The outside check on `small` | `e8b0914a`, `eb416b00` | 714235551, 3572928304 | 125,876 and 119,947 payments | All 33 held in both |
| `-mishaps` | `e8b0914a`, `eb416b00` | 3595062262, 222933620 | 63,514 and 50,033 payments | **`durability` broke** in the first (B below). All else held |
| Through the gateway | `e8b0914a`, `eb416b00` | 2678547179, 3433172379 | 14,583 and 14,182 payments | All 16 held in both |
| [The trials](../outside-check/PROMISES.md#checked-by-the-trials), with `-sdk` | Both | | 36 | All held |
| The trials that need `-timed` | `e8b0914a` | | 11 | 9 held. **`upgrade` and `partner-recall` broke** |

The machine was shared, at a load of 60 to 200 on 32 cores for `e8b0914a`. So a timed promise that held did so on a busy machine.

| Ids | What they promise | Verdict on `e8b0914a` |
| --- | --- | --- |
| S1, S2 | No fork, and a confirmed payment lasts | Held in all runs within the margin, and in every trial |
| S3 | A confirmed payment reaches every node | **Broken by B,** once, after three faults at one node. It held in every other run |
| S4, S5 | An output is spent once, and the second spend is refused | Held, also for 720 pairs of rivals across cuts |
| S6, S7, S8 | Ledgers are a chain, no node goes backward, and reads are true | Held. One alarm about S7 was the harness's mistake, as is said below |
| S9, S10, S11 | No confirmation without a quorum. Final answers stand, and their reasons are true | Held |
| S12, S13, S14 | Only owners spend, money is conserved, and the bytes are the protocol's | Held, also beside a hostile colleague |
| S15, S25 | A spoiled copy changes nothing. Each payment of a submission gets one line | Held, for 13,031 spoiled copies |
| S16, S27 | An honest node never contradicts itself, and notices votes that it has lost | **Broken: what is left of bug 5.** From an image with its vote mark, while its only witness was not heard, a node contradicted itself. Backups of the data folder, rotten journals, and images among peers that answer were all noticed |
| S17 | A confirmed payment has a receipt, and nothing else has | Held for 2,613 receipts, and against two retired keys of four. What is left of bug 38 was not tried |
| S18, S19 | No unsafe edit takes effect. Edits need their keys, and work once | Held. What a firm is owed was not tested |
| S20, S26 | Damaged data is never served. Clocks and watchers move nothing | Held |
| S21 | A node stops at a fork, and refuses another's folder | Held |
| S22 | A restart loses nothing, and nobody crosses it unawares | Held for unproved restarts, a proved one, a half-installed one, and a lost disk after one. What is left of bug 39 was not tried |
| S23 | Pruning loses nothing, and an archive is enough | Held. Both slow archives got restore points. One of those scenarios counts as not held, since the archive lagged by 12.1 s and it allows 12, which no promise demands |
| S24 | Confirmed money can be spent anywhere | Held |
| L1 | Five seconds, at 6,000 a second on 130 validators | Held at that rate on ten nodes (slowest 0.9 s). **Not tested on 130 validators** |
| L2 | The same while nodes crash, lag or lie | Held. With ledgers 3 s apart it did in three runs of three, two of them with the seeds that had failed (slowest 4.6 s). It held under all four lies, behind relays to laggards (3.2 s), and at 6,000 a second beside a flood and bad signatures (1.3 s), also at 3,500 on two cores (1.5 s). It held beside a flood of old seals (bug 79) and batches for half of the voters (bug 81), but those two trials also hold on `eb416b00`, so they show no mend. A flood of 30 MB a second was not tried |
| L3 | The same after a stall or a blackout | **Broken after a shortage of bandwidth: bug 80, which C has made worse.** After blackouts and stalls it held: at 6,000 a second the slowest took 1.6 s, and at 3,500 on two cores, of which the nodes used 1.1 in peace, 2.0 s. Bug 103 was not shown on the older programs either |
| L4 | An honest quorum always goes on | **Broken: bug 46,** in four scenarios in which a validator with amnesia is needed. In one of them, that came of a key that had run twice. It held beside a silent relay and withheld seals |
| L5, L6 | Every payment gets a final answer, and none is lost from its lane | Held, also for 3,149 that were sent once |
| L7, L8 | A node resyncs fast, and verifies what it fetches | Held. **The hour's absence** was run on four nodes: after 9,012 ledgers and 20 million payments, at 6,000 a second, a validator voted in 2.1 s and had all in 45 s, and with an empty disk in 3.7 and 45 s. Behind 400 kbit/s, of which the ledgers took over two fifths, a watcher and a validator got level with both seeds, the one that had failed among them (bug 47). A validator whose link got thin fell 295 ledgers behind and was level after 36 s, where on `eb416b00` it was 389 behind after 50 s. Sixteen validators were not tried |
| L9 | It does not slow the others | Held, also with ledgers 3 s apart. During the hour's catch-up the others' longest wait was 0.4 s, and before it 0.1 and 0.5 s |
| L10 | A node with a lost, old or damaged disk recovers by itself | Held: each voted again, and each override that a node named ended its stall. The node of B voted too, but did not get three ledgers back |
| L11, L16, L21 | A cut-off node says so, answers reads, and keeps its payments | Held for 105 requests. Nodes that ran for 60 ms at a time, with gaps of up to 0.94 s, held a request for at most 2.0 s, where on `eb416b00` one did for 3.3 s (bug 83) |
| L12 | An overload is refused and shared | Held. No client was held over 3.0 s |
| L13 | Nothing crashes a node | Held. Of a liar's 46 MB of junk, a node stored no more than that firm's share |
| L14 | Safe edits and motions take effect | Held |
| L15 | An idle network rests, and wakes at once | Held, also with a firm down |
| L17 | Nodes are upgraded one by one, and an old program stops rather than fork | **Broken: bug 89.** A new node does not link with 0.1.0. An upgrade of all together held, and so did the old program's stop |
| L18 | Tokens, origins, rates and errors | Held. Of the bounds, only that on a body was tried |
| L19 | Closes do not stall | Held, by the waits of payments alone. The gaps between ledgers were not measured, nor was this judged after a shortage |
| L20, L22 | Each firm's own quorum set governs its nodes, and only members link | Held |
| W1, W2 | A wallet pays once for a key, and comes to a true answer | Held for 7 orders of `trellis wallet`, and 60 of the SDK |
| W3, W4 | It accepts only what seals prove, and signs only for its own choice | Held for `trellis wallet` and the SDK. The SDK's rulebooks and joint addresses were not tried, nor a browser |
| G1, G2, G4, G6 | A key pays once, a deposit is credited once, a remittance is whole, and answers are final | Held, also beside a desk that told 20 lies, and a payee's firm that gave copies of a request different answers |
| G3, G9 | A gateway believes only seals, and takes on nothing in a stall | Held |
| G5, G7 | Webhooks come, and the books equal the ledger | Held. Restored books tell a remittance as one again (bug 29). A is no part of these, which assume that the database keeps what it committed |
| G8, G12 | Restored books stop paying, and held money stays | Held. After `resume`, none of 269 forgotten keys paid or got another final answer, where on `eb416b00` a refused one paid (bug 24). A snapshot with the machine's memory, empty books without a beacon, a twin that joined later and an older `gateway.toml` were not tried |
| G10 | Scopes, partners and privacy | Held, also against crooked trades, forged quotes, false announcements and 483 spoiled messages |
| G11, G13, G14, G15 | The gate, refunds, the audit log, and seeds, freezes and IVMS101 | Held, also against false and double refunds. What is left of bug 25 was not tried |
| G16 | Floods hold up no customer | Held for strangers and dust (p99 361 ms, and 309 in peace), and narrowly for a partner's flood (474 and 273 ms) |

Beyond the margin, a quorum that is put back from images forks, and so does a network whose disks are all put back and then overridden, as the documents say.

**What was new.** None of it moved money wrongly.

- **A, a hole in the mend of bug 29, and mostly mended.** Restored books took a partner's word for what it had announced, so deposits were told again as remittances, also one that had been declined. Receipts ended that.
  On `e8b0914a` it still happens if the partner pays first and announces afterwards, and so `partner-recall` breaks.
- **B, now [bug 114](bugs/bug-114-a-hole-in-a-pruned-volume.md): a node says that it is fetching a ledger, and never does.** In `-mishaps -seed 3595062262`, a node had pruned its first headers and lost its archive for good. Then its new `archive-identity` rotted, so that it refused the new archive,
  and then three entries of its index of ledgers. It did not serve those ledgers for the three minutes that were left, and `missing_pieces` was 0. By reading, a ledger of a pruned volume that has neither an entry nor a header is not noted as damaged. That code is older than `eb416b00`.
- **C: after a shortage of bandwidth, the network recovers much more slowly than it did.** Ten nodes had 1,000 payments a second and uplinks of 4 Mbit/s, and for 20 s a quarter of that. Of the 7,000 payments that fell due 8 to 15 s afterwards, these took over 5 s:

  | Programs | In each run | The slowest |
  | --- | --- | --- |
  | `eb416b00` | 45, 91, 20, 131 | 7.5 to 8.9 s |
  | `e8b0914a` | 1,649, 1,250, 5,946, 3,513 | 21 to 50 s |
  | A working build with the mends of bugs 81 and 111, and without those of 47, 79 and 103 | 4,697, 3,733, 5,313 | 34 to 45 s |

  So the cause is probably `46ac1070` or `07859f99`. It was not traced. On uplinks of 3 Mbit/s, payments were late even before the shortage, so that scenario shows nothing.

  *Added by a developer:* [further runs](bugs/bug-80-slow-after-a-shortage-of-bandwidth.md#a-suspected-regression) did not bear this out. The older programs were as slow in seven runs of eight, and undoing `46ac1070` did not help.

**What was changed in the checks.** The harness has nine new scenarios, and the trials ten. The gateway's check now also sends the keys that restored books have forgotten. Two false alarms were mended, and no bound was raised.
The harness took a node for one with indexes while a scenario had turned them off, and so did not allow it `unknown`. And `-mishaps -seed 193315521` broke off when a node stopped for its full disk just as it was to be killed, which is now judged like any such stop.
The mend of the second has not been run. That seed then held all 30 with `-hold 1s`, which is a shorter run, and there was no time to repeat it in full.

## The verdicts on `42226353`

This is how the programs of that commit kept the same 69 promises, earlier on that day. **Sixty-two held, as far as the table says that they were tried, and seven are broken:** S16, S27, L2, L4, L7, L9 and L17.
Within the safety margin, no run forked, lost a confirmed payment, spent an output twice or gave a wrong final answer.

Everything ran on `42226353`. After further mends, a part was repeated on `65dfa4b2`, and a smaller part on `e32b4335`. A verdict that names no commit is from the first, and no repeat contradicted it.
The last mend of bug 103, `16831d73`, came too late to be checked.

| Check | Programs | Seed | Size | Verdict |
| --- | --- | --- | --- | --- |
| An outsider's harness, with 101 scenarios on 8 or 10 nodes | `42226353` | 27183 | 1,634,771 payments applied, 4,940,693 answers checked | 88 held, 11 did not, and 2 go beyond the margin |
| 29 of those that are not timed | `65dfa4b2` | 58211 | | 28 held, and one showed bug 46 |
| 8 of them, chosen by what had broken | `65dfa4b2` | 27183 | | 4 held |
| 6 that are timed, and 3 that are not | `e32b4335` | 27183, 77419 | | 2 held, and all 3 |
| The outside check on `small` | `42226353`, `65dfa4b2` | 2003788314, 2020513405 | 133,959 and 118,452 payments | All 33 held in both |
| `-mishaps` | `42226353` twice, `65dfa4b2` | 193315521, 2847687043, 3775502973 | 86,969, 57,609 and 61,411 payments | All 30 held in each |
| Through the gateway | `42226353`, `65dfa4b2` | 27005358, 97671217 | 13,191 and 14,266 payments | All 16 held in both |
| [The trials](../outside-check/PROMISES.md#checked-by-the-trials), with `-sdk` | All three | | 32 | All held |
| The trials that need `-timed` | `42226353` | | 5 | 4 held, and **`upgrade` broke** |

The machine was shared, at a load of 16 to 185 on 32 cores. Each timed verdict has its load.

| Ids | What they promise | Verdict |
| --- | --- | --- |
| S1, S2 | No fork, and a confirmed payment lasts | Held in all runs within the margin, and in every trial. On `42226353` a node whose open log was deleted went on confirming into it (A below) |
| S3, S17 | A confirmed payment reaches every node, and has a receipt. Nothing else has | Broken on `42226353` by A, and **held on `65dfa4b2`.** They held for over 2,000 other receipts, and for a reader on an old map against two keys of four with the true votes (bug 92) |
| S4, S5 | An output is spent once, and the second spend is refused | Held, also for 720 pairs of rivals across cuts |
| S6, S7, S8 | Ledgers are a chain, no node goes backward, and reads are true | Held |
| S9, S10, S11 | No confirmation without a quorum. Final answers stand, and their reasons are true | Held |
| S12, S13, S14 | Only owners spend, money is conserved, and the bytes are the protocol's | Held, also beside a hostile colleague, and for the outcomes that 78,623 values named |
| S15, S25 | A spoiled copy changes nothing. Each payment of a submission gets one line | Held, for 11,335 spoiled copies |
| S16, S27 | An honest node never contradicts itself, and notices votes that it has lost | **Broken: what is left of bug 5,** with the seeds 27183 and 64109. From an image with its vote mark, while its only witness was not heard, a node contradicted itself. Backups of the data folder, rotten journals, and images among peers that answer were all noticed |
| S18, S19 | No unsafe edit takes effect. Edits need their keys, and work once | Held, also for an issuer that returned to its old key (bug 74). What a firm is owed was not tested |
| S20, S26 | Damaged data is never served. Clocks and watchers move nothing | Held, also with sectors that cannot be read |
| S21 | A node stops at a fork, and refuses another's folder | Held |
| S22 | A restart loses nothing, and nobody crosses it unawares | Held for four unproved restarts, a proved one, a half-installed one, and a lost disk after one |
| S23 | Pruning loses nothing, and an archive is enough | Held, also with archives that were missing, full, rotten or slow. It was broken on `f8d1c07c` by B, whose race no later run is known to have met. D is no part of it |
| S24 | Confirmed money can be spent anywhere | Held |
| L1 | Five seconds, at 6,000 a second on 130 validators | Held at that rate on ten nodes (slowest 0.8 s, load 23 to 63). **Not tested on 130 validators** |
| L2 | The same while nodes crash, lag or lie | **Broken, barely, with ledgers 3 s apart,** in all three runs. While two firms were down or frozen, up to 5 payments of about 250 took over 5 s, and the slowest 5.3 s, or 5.2 s on a calm machine (`e32b4335`, load 18). With exactly a quorum, relays and a lag of 300 ms, 5 of 565 took up to 5.5 s (load 90), and the repeat held (`65dfa4b2`, slowest 3.4 s, load 36). At the network's own pace it held under crashes and all four lies, and at 6,000 a second beside a flood and bad signatures (slowest 1.2 s). The flood of bug 79 and the liar of bug 81 were not tried |
| L3 | The same after a stall or a blackout | Held on ten nodes. At 6,000 a second, from 8 s after 25 s without power, the slowest took 2.4 s. After a stall of 30 s it took 2.2 s, and the backlog was gone in 16 s. Bug 103 needs busier machines, and was not met |
| L4 | An honest quorum always goes on | **Broken: bug 46,** in three scenarios in which a validator with amnesia is needed. It held beside a silent relay and withheld seals |
| L5, L6 | Every payment gets a final answer, and none is lost from its lane | Held, also for 2,557 that were sent once |
| L7 | A node resyncs fast | **Broken: bug 47.** At 400 kbit/s, of which the ledgers took two fifths, a watcher and a validator ended 348 and 424 ledgers behind (`e32b4335`, load 18). Each of them had got level on one of the other two programs. Where ledgers took a sixth, a validator came close and then fell back, on the first two programs, and got level on the third. It held on an idle network, on all faster links, and beside a liar. The hour's absence was not run |
| L8 | It verifies what it fetches | Held |
| L9 | It does not slow the others | **Broken on a busy machine.** With ledgers 3 s apart, 11 payments of 212 took up to 5.9 s while two firms returned (load 90 to 130). It held in both repeats on the later programs (load 18 and 43), and at the network's own pace |
| L10 | A node with a lost, old or damaged disk recovers by itself | Held, on `65dfa4b2` also for A. That includes the seed of bug 100, that of bug 101 on `f8d1c07c`, 25 damaged labels, and a segment that was lost with its index. Each override that a node named ended its stall |
| L11, L16, L21 | A cut-off node says so, answers reads, and keeps its payments | Held for 105 requests, and for `/ready` in a stall. The starved node of bug 83 was not tried |
| L12 | An overload is refused and shared | Held. No client was held over 2.6 s |
| L13 | Nothing crashes a node | Held. Of a liar's 46 MB of junk, a node stored no more than that firm's share (bug 58) |
| L14 | Safe edits and motions take effect | Held, also for a motion that its opponent had voided eleven minutes before (bug 71) |
| L15 | An idle network rests, and wakes at once | Held, also with a firm down |
| L17 | Nodes are upgraded one by one, and an old program stops rather than fork | **Broken: bug 89.** A new node does not link with 0.1.0. An upgrade of all together held, and so did the old program's stop |
| L18 | Tokens, origins, rates and errors | Held. Of the bounds, only that on a body was tried |
| L19 | Closes do not stall | Held, by the waits of payments alone: the gaps between ledgers were not measured. The slot of 15.7 s behind relays did not come again. The misses of L2 and L9 are too small to tell a gap of over 5 s from two shorter ones |
| L20, L22 | Each firm's own quorum set governs its nodes, and only members link | Held |
| W1, W2 | A wallet pays once for a key, and comes to a true answer | Held for 7 orders of `trellis wallet`, and 60 of the SDK in each run, through kills of both and of their nodes |
| W3, W4 | It accepts only what seals prove, and signs only for its own choice | Held for `trellis wallet`, and for the SDK's receipts, maps and exchanges. The SDK's rulebooks and joint addresses were not tried, nor a browser |
| G1, G2, G4, G6 | A key pays once, a deposit is credited once, a remittance is whole, and answers are final | Held, also after its only node was away |
| G3, G9 | A gateway believes only seals, and takes on nothing in a stall | Held |
| G5, G7 | Webhooks come, and the books equal the ledger | Held, with a replay and two statements. The case that is left of bug 29 was not aimed at |
| G8, G12 | Restored books stop paying, and held money stays | Held for a dump, for an image with and without a beacon, and for empty books on a new machine with one. The restores that are left of bug 24 were not tried |
| G10 | Scopes, partners and privacy | Held. A partner that lies about a trade was not tried |
| G11, G13, G14, G15 | The gate, refunds, the audit log, and seeds, freezes and IVMS101 | Held, with a second approver, a changed log, and a freeze from before the books began |
| G16 | Floods hold up no customer | Held for strangers and dust: p99 was 267 ms, and 254 ms in peace (load 16). A partner's flood was not tried |

Beyond the margin, a quorum that is put back from images forks, and so does a network whose disks are all put back and then overridden, as the documents say.

**What was new.** None of it gave a wrong answer.

- **A, now [bug 107](bugs/bug-107-a-deleted-file-in-use.md), and mended.** A running node lost the newest segment of its log, and then repaired the same ledgers for ever. For a minute it served neither some of them nor a receipt. That came with both seeds that were tried, and the scenario held twice on `65dfa4b2`.
- **B, now [bug 105](bugs/bug-105-a-restore-lacked-a-decided-body.md).** On `f8d1c07c`, `-mishaps -seed 193315521` restored every node from a watcher's archive, which lacked the body of a decided slot. The network halted until one validator was restored from its own. Its mend was not tested from outside.
- **C, a cost of the mend of bug 92.** Beside a needed liar that withholds its seals, a validator with a new key stays a window behind, and so votes only after twelve idle ledgers. The trial `withheld-seal` takes 68 s, where it took 10 to 32.
- **D, a hole in the mend of bug 10, and mended.** A snapshot was kept only once its first part had been copied, so an archive that took 6 s for a part got no restore point. On `e32b4335` it got two. That scenario still counts as not held, since the archive lagged by 12.1 s and it allows 12.
  Its twin, with 3 s for a part and a snapshot every 2 s, got no restore point on `42226353` either, and was not repeated.

**What was changed in the checks.** The harness reads a value's outcome, and requires the right one. It has eight new scenarios, and the trials have nine. The five new trials that need no SDK break on the programs of `0b44993d`, and so do the scenarios of the early
motion, the lost index and the slow archive. No bound was raised. The slow archive's staging was changed twice: the first form is the twin above, and the second held on `0b44993d` too.

**Earlier that evening,** 11 runs of the harness on `f8d1c07c` showed A and D, and 27 scenarios on `95f06444` (seed 64109) showed bugs 5, 46 and 47. There the outside check held all 33, with the seed 1279272267.

## The verdicts on `ba4a7964`

This is how the programs of that commit kept the same 69 promises earlier on that day, as checked by someone who wrote none of their code. **Sixty held, as far as the table says that they were tried, and nine are broken.** Within the safety margin,
no run forked, lost a confirmed payment, spent an output twice or gave a wrong final answer.

| Check | Seed | Size | Verdict |
| --- | --- | --- | --- |
| An outsider's harness, with 93 scenarios on 8 or 10 nodes | 90417 | 103 runs, with 1,152,150 payments applied and 3,571,217 answers checked | 79 held, 12 broke a promise, and 2 go beyond the margin |
| The outside check on `small` | 3732471740 | 115,601 payments | All 33 held |
| `-mishaps` | 193315521 | 64,661 payments | 29 held, and **`damage` broke** (C below) |
| Through the gateway | 3497225761 | 9,311 payments | All 16 held |
| [The trials](../outside-check/PROMISES.md#checked-by-the-trials), with `-timed` | | 28 | 27 held, and **`upgrade` broke** |

The machine was shared, at a load of 17 to 130 on 32 cores. Each timed verdict has its load.

| Ids | What they promise | Verdict |
| --- | --- | --- |
| S1, S2, S3 | No fork. A confirmed payment lasts, and reaches every node | Held in all runs within the margin, and in every trial |
| S4, S5 | An output is spent once, and the second spend is refused | Held, also for 720 pairs of rivals across cuts |
| S6, S7, S8 | Ledgers are a chain, no node goes backward, and reads are true | Held |
| S9, S10, S11 | No confirmation without a quorum. Final answers stand, and their reasons are true | Held |
| S12, S13, S14 | Only owners spend, money is conserved, and the bytes are the protocol's | Held, also beside a hostile colleague |
| S15, S25 | A spoiled copy changes nothing. Each payment of a submission gets one line | Held, for 8,078 spoiled copies |
| S16, S27 | An honest node never contradicts itself, and notices votes that it has lost | **Broken: what is left of bug 5.** From an image with its vote mark, while its only witness was not heard, a node contradicted itself, with the seeds 90417 and 31407. Backups of the data folder, rotten journals, and images among peers that answer were all noticed |
| S17 | Receipts verify, and nothing else does | Held for 2,280 receipts, and against one retired key. The two retired keys of bug 92 were not tried |
| S18, S19 | No unsafe edit takes effect. Edits need their keys, and work once | Held. What a firm is owed was not tested |
| S20, S26 | Damaged data is never served. Clocks and watchers move nothing | Held, also with sectors that cannot be read |
| S21 | A node stops at a fork, and refuses another's folder | Held |
| S22 | A restart loses nothing, and nobody crosses it unawares | Held for four unproved restarts, a proved one, a half-installed one, and a lost disk after one |
| S23 | Pruning loses nothing, and an archive is enough | Held, also with archives that were missing, full or rotten |
| S24 | Confirmed money can be spent anywhere | Held |
| L1 | Five seconds, at 6,000 a second on 130 validators | Held at that rate on ten nodes (slowest 1.1 s, load 20). **Not tested on 130 validators** |
| L2, L19 | The same while nodes crash, lag or lie, and closes do not stall | **Broken: bug 78.** Where exactly a quorum was left, with relays and a lag of 300 ms, the slowest took 6.0 and 7.4 s (load 31 to 37). With relays and no lag, one slot took 15.7 s, and 159 payments of 640 over 5 s (load 59); two repeats of that held. It held under crashes and all four lies, and at 6,000 a second beside a flood and bad signatures (slowest 1.3 s) |
| L3 | The same after a blackout | Held. At 6,000 a second, from 8 s after 25 s without power, the slowest took 1.8 s |
| L4 | An honest quorum always goes on | **Broken: bug 46,** in three scenarios in which a validator with amnesia is needed. It held beside a silent relay and withheld seals |
| L5, L6 | Every payment gets a final answer, and none is lost from its lane | Held, also for 1,469 that were sent once |
| L7 | A node resyncs fast | **Broken: bug 47.** At 400 kbit/s, three of the four scenarios with load ended 65 to 1,398 ledgers behind (load 60 to 80). It held there on an idle network, on all faster links, and beside a liar. The hour's absence was not run |
| L8 | It verifies what it fetches | Held |
| L9 | It does not slow the others | **Broken, barely.** With ledgers 3 s apart, 2 payments of 242 took up to 5.1 s while two firms returned (load 44). At `9e588bf7` the slowest took 7.5 s (load 180), and 5.4 s in a repeat (load 50). It held at the network's own pace |
| L10 | A node with a lost, old or damaged disk recovers by itself | **Broken: B and C** below. It held in every other such scenario, and each override that a node named ended its stall |
| L11, L16, L21 | A cut-off node says so, answers reads, and keeps its payments | Held for 105 requests, and for `/ready` in a stall. The slow links of bug 83 were not tried |
| L12 | An overload is refused and shared | Held |
| L13 | Nothing crashes a node | Held, apart from C's refusal to start |
| L14 | Safe edits and motions take effect | Held |
| L15 | An idle network rests, and wakes at once | Held, also with a firm down |
| L17 | Nodes are upgraded one by one, and an old program stops rather than fork | **Broken: bug 89.** A new node does not link with 0.1.0. An upgrade of all together held, and so did the old program's stop |
| L18 | Tokens, origins, rates and errors | Held. Of the bounds, only that on a body was tried |
| L20, L22 | Each firm's own quorum set governs its nodes, and only members link | Held. L20 was broken at `9e588bf7`, by the mend of bug 38, and the trial `chosen-peers` shows that |
| W1, W2 | A wallet pays once for a key, and comes to a true answer | Held for 7 orders of `trellis wallet`. The SDK was not tested |
| W3, W4 | It accepts only what seals prove, and signs only for its own choice | Held for `trellis wallet`. The SDK's exchanges were not tested |
| G1, G2, G4, G6 | A key pays once, a deposit is credited once, a remittance is whole, and answers are final | Held, also after its only node was away |
| G3, G9 | A gateway believes only seals, and takes on nothing in a stall | Held |
| G5, G7 | Webhooks come, and the books equal the ledger | Held, with a replay. Statements were not tested |
| G8, G12 | Restored books stop paying, and held money stays | Held for a dump, and for an image with and without a beacon. The restores that are left of bug 24 were not tried |
| G10 | Scopes, partners and privacy | Held. A partner that lies about a trade was not tried |
| G11, G13, G14, G15 | The gate, refunds, the audit log, and seeds, freezes and IVMS101 | Held, with a second approver and a changed log |
| G16 | Floods hold up no customer | Held for strangers and dust: p99 was 263 ms, and 250 ms in peace (load 20). A partner's flood was not tried |

Beyond the margin, a quorum that is put back from images forks, and so does a network whose disks are all put back and then overridden, as the documents say.

**Two faults are new,** and neither gave a wrong answer.

- **B, now [bug 101](bugs/bug-101-ledgers-are-repaired-one-at-a-time.md). Ledgers are repaired one at a time.** A running node lost a segment of its log, its outputs and a part of its index of ledgers. It then stayed in `catching_up` and repaired 16 ledgers a second, and had not
  confirmed a payment after 30 s (load 120). A repeat with the same seed held (load 19), and so did two earlier runs.
- **C, now [bug 100](bugs/bug-100-a-label-without-its-checksum.md), and mended since. A damaged label can still keep a node from starting.** A label without a `checksum` counts as sound. So one flipped bit in that word and one in the network's hash make the folder seem another network's.
  Version 0.1.0 does the same. Deleting `data/label` ends it.

**Failures that were not the system's.** The harness's four restarts failed at first, because `trust propose` now needs `--restarts-in` after a restart, and held once they gave it. The trial `gateway-audit`
failed once because SQLite's log undid its change of the file. It now waits until there is none, and then held 19 times of 19.

**Earlier that day,** 32 scenarios ran on `1deff7e3` (seed 31407), 78 on `7ee9b410` (seed 52711) and 17 on `9e588bf7` (seed 68023). They showed bugs 5, 46, 47 and 78 as above, and three things more.
An image went unnoticed though every peer answered, which has been mended, and that seed now holds. A validator whose key ran twice fenced itself just as it was needed, which is bug 46 by another way. And one
audit of an archive took over 90 s at a load of 170, which two repeats did not. On `7ee9b410` the outside check held in all three forms, with the seeds 461693764, 1743863025 and 2536760459.

## The last runs of version 0.1.0

All are on the programs of `90190b1f`, each once, with a fresh seed. Other work kept the machine busy: where the load was noted, it was 70 to 370 on 32 cores. Whoever ran the first four read none of the code.

| check | seed | payments sent | applied | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `small -hold 2s` | 1709565781 | 110,102 | 99,614 | 935 | 134 | all 33 held |
| `meridian -at-once 4 -hold 6s -outputs 30000 -rate 100 -reads 300` | 1781933899 | | | | | Stopped unjudged in the second rush, because it was about to outgrow its 6 GB of disk |
| The same, with the nodes' folders in memory, where they took 7.5 GB | the same | 90,868 | 65,806 | 678 | 772 | **`cut-off` and `kept` broken**; the other 31 held |
| [Through the gateway](#through-the-gateway), on `small` | 1633333768 | 15,912 keys | 13,364 | | | all 16 held |
| `small -mishaps` | lost | | | | | all 30 held |
| `meridian -mishaps` | lost | | | | | all 30 held |
| The gateway script of [Mishaps](#mishaps) | lost | | | | | all 11 held |

The seeds and counts of the last three were lost, and so was that script. No run had a fork, a wrong final answer or a lost confirmed payment.

**What broke on `meridian`.** Its 137 nodes had 18 of the busy cores. The first ledger took 22 s, and those after the first cut came 0.5 to 1.3 s apart.

- **`cut-off`, 56 times: a validator that had just started took 6.6 s to find out.** Its firm was cut off 0.6 s after ledger 3, and it was the next leader. The firm's other three nodes took
  0.5 to 1.3 s. By its log it counted 20 silent peers when it gave up, and they 40. In no other cut of a few nodes did a request wait over 4 s. `docs/api.md` allows longer at a node that is short of
  processor time, but that alone does not explain why its neighbours were on time. [An earlier run](#the-second-runs-with-29-promises) broke in the same place.
- **`kept`, 15 times: a node confirmed new payments, and let those expire that it had kept.** Thirteen were at two validators of that firm. The cut ended at 9.6 s, and ledgers took new batches of both from
  17.5 s on. The kept payments expired at 18.2 to 19.0 s, and no ledger applied them. The other two were at the firm's watcher, after a one-way cut. All 15 were then rightly called `expired`.

The nodes' logs then showed two faults, and both are mended.

- **A lost payment went to the back of its lane's queue.** After a cut the lane's window is a few payments wide, so the queue drains slowly, and the oldest payments waited longest. The queue is now in the
  order in which the node took them on, as TCP sends what was lost before what is new.
- **Links flapped for half a minute after the start,** 7,500 times in all. The listener took turns between accepting a connection and making a link of a finished handshake, and each turn waited for all other handshakes.
  So a link that a peer took to be up waited there for seconds. Meanwhile the node dialled that peer in vain, and then replaced a live link by the one that the peer had given up. Finished handshakes now go first.
  With `meridian.toml` started on six cores, links went down 6,847 and 6,665 times before, and 1,752 and 1,600 times after. The first ledger came no sooner, at 21 to 26 s, since the handshakes themselves fill those cores.

We infer that the flapping caused the slow `stalled`: half of that node's trusted peers had answered a poll before the cut, and a poll with so many answers waits four times as long. That weakness is still there.

With both mends, the same seed and flags **held all 33 promises**, with 66,339 payments and 951 ledgers. All 124 kept payments were applied, and no request waited over 1.8 s behind a cut of a few nodes.
The machine was less busy in that run, so it does not prove the mends alone.

After the last change to the code, at `b543604d`, two runs were repeated with fresh seeds. `small -hold 2s` held all 33, with seed 4251943345 and 121,646 payments. The gateway's check held all 16, with
seed 488001968 and 13,558 payments in the ledger. The `-mishaps` schedule was not repeated after those two mends.

## Through the gateway

[`outside-check/gateway/`](../outside-check/gateway) runs two gateways for each of three firms, on PostgreSQL, and judges what their back ends are told by a replay of the nodes' ledgers.
Every order has an amount of its own, so the judge finds it in the ledger without a gateway's word. [PROMISES.md](../outside-check/PROMISES.md#checked-through-the-gateway) has the 16 promises.

The run above had 21 faults: a stall that outlasts a payment, kills and pauses of gateways, kills of nodes, crashes of databases, back ends that refuse every call, a restored database and a blackout.

| | |
| --- | --- |
| Keys confirmed | 4,299 payments, 7,476 remittances and 925 refunds. The ledger has 3,921 trades of the desk |
| Keys not paid | 928 expired, 2,222 refused, and 62 that the back end gave up at the restore |
| Payments that the backup lacked | 176 were ordered after it. `resume` listed each, and none was paid again |
| Lines of the books, each equal to the ledger's | 34,528 |
| Events | 32,276 |

The tests doctor a record in 42 ways, at least one for each check, and the judge notices each. They did so on this run's record too.

Four runs on `quick`, at 10 orders a second, came before it while the checker was being written:

| seed | outcome |
| --- | --- |
| 4268447837 | Did not start. A gateway takes a partner's URL at 127.124.176.223 to be beyond loopback, so the check sets `allow_plain_http` |
| 2365682742 | Stopped unjudged. Its staff could not list reviews, which needs the scope `read`; `docs/compliance.md` names only `review` and `office`, which are for the pages |
| 483125362 | Nothing broke, but the check had not funded the desk or stalled the network, so nothing was traded and nothing expired. `trades` and `expiry` now fail such a run |
| 4140355799 | All 16 held. It is the tests' specimen |

An order far above a balance that is in over 127 outputs is still called `too_fragmented`. Not tried here: nodes or partners that lie, full disks and wrong clocks at a gateway, a restore that is noticed late,
second approvers, freezes, new seeds, replayed webhooks and SQLite. A database's crash loses nothing that the kernel had.

## Mishaps

`-mishaps` is a second schedule, with full disks, rotten files, wrong clocks, lost archives and operators' mistakes. It was written without sight of the code, and is held to
30 promises, five of them new. Disks are small `tmpfs` mounts, and clocks are libfaketime's. A node that dies or sticks is recorded, and then given an empty folder, so that one run can find several flaws.

| network | seed | payments sent | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- |
| `small` | 4149531805 | 74,033 | 1,970 | 220 | Ended by the loop below. The check also expected other words of two messages, and gave a node with indexes a budget |
| `small` | 1910035897 | 142,930 | 3,233 | 358 | 28 held. The loop broke `progress`, and the label `damage` |
| `small` | 240965452 | 171,071 | 5,401 | 271 | Four nodes looped, and the last ended the run |
| `small -outputs 15000`, so one chunk of the genesis | 1266492766 | 59,282 | 1,490 | 357 | 29 held. The label broke `damage` |
| `meridian`, one chunk, a ledger a second | 3455624215 | 10,895 | 307 | 1,910 | The same |

An earlier run on `meridian`, with an archive at every node and no spacing of ledgers, was stopped unjudged because it outgrew its disk.
No run had a wrong final answer, a fork or a lost payment. They found two flaws:

- **A loop of repairs.** A node that had packed its genesis, and then needed two chunks of that file, fetched each in turn for ever. Cutting the packed file short is enough. So is
  damage to both checkpoints, once the log has lost its first ledgers.
- **The label.** A node with a damaged `data/label` refused to start until someone deleted it, where the documents say that damage needs nothing from the operator.

A separate script drove six gateways of three firms on PostgreSQL, twice, with about 10,000 orders each time, through kills, full disks, wrong clocks, a blackout and two restored databases.
By the nodes' histories no key paid twice, no final answer was false, no remittance was refunded twice, and the books equalled the ledger. But an event that was refused while a gateway's
clock was an hour ahead was not sent again in the minutes after the clock was mended.

All three are mended. A chunk now stays wanted until its whole file is back. A label has a checksum, and a damaged one is written anew unless the store's genesis is another network's. A gateway looks each minute
for work that is due later than any pause could make it. One small flaw is left: an order far above a balance that is in over 127 outputs is called `too_fragmented`, and not `insufficient_funds`.

The twin has only its own links out, since peers dial the address in the map. No run requires that a node has pruned before its archive is lost. Failed syncs and S3 are not tried.

## The first runs with 33 promises

With the certified ballots, and 33 promises: `spans`, `motions` and `hand-on` are new, and `evidence` now verifies each proof. Each run was made once, with a fresh seed, on 32 cores
that other work kept busy too. Whoever ran them wrote none of the nodes' code, and read only the encoding of evidence and the causes of the breaks below.

| network and flags | nodes of | seed | load | payments sent | applied | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `small -repeat 2 -hold 2s` | `e02e714` | 4241546187 | 82 to 129 | 135,360 | 114,966 | 1,213 | 216 | all held |
| `small -repeat 2 -hold 4s -snapshot-every 16` | `e80e37f` | 2929006749 | 104 to 144 | 150,551 | 126,486 | 1,309 | 211 | all held |
| `meridian -at-once 4 -hold 6s -outputs 30000 -rate 100 -reads 300` | `e80e37f` | 1921343071 | 111 to 345 | 70,522 | 57,808 | 621 | 766 | all held |
| `small` | `35d5276` | 3180827827 | 67 to 108 | 125,384 | 108,090 | 1,041 | 133 | all held |
| `small -repeat 3 -hold 2s -rate 600` | `35d5276` | 4086169809 | 66 to 108 | 247,594 | 191,135 | 1,362 | 298 | all held |

No request waited over 1.6 s at a firm or node that was cut off. A watcher confirmed a payment within 1.7 s of the death of its validators. All 312 pieces of evidence
held. `meridian` had half its usual rate of payments. It was back within 21 s of each fault, but once took 13.7 s after a cut to confirm a new payment at that node; on `small` the most was 5.9 s.

Three earlier runs on `quick` showed the following. None was a wrong final answer or a loss.

| Seed | What showed | Cause | Now |
| --- | --- | --- | --- |
| 2826863383 | `kept` broke 77 times: a node that was cut off said `stalled` to a payment that was sent again | `61f803a` changed that on purpose, with `docs/api.md`, but not the check | The check demands the new answer, and bounds the wait of such requests too |
| 987644027 | `paging` broke twice: a history listed a payment that the address had only signed | The index files a payment under each signer, and no document said so | `docs/api.md` does, and the check demands it |
| the same | `motions` broke: version 2 of the protocol was enacted. The one node that ran the shipped program then stopped, as it should, and the run with it | The lab's nodes offer the next version, which no document said | `docs/lab.md` does, and the check's nodes offer only version 1 |
| 3934734429 | All held, but an idle node that was "cut off" confirmed a payment in 42 ms | The cut struck the node with the new key, which runs the shipped program and ignores it. Earlier runs that drew that node tested nothing there | Such a cut is an error, and the idle node must say `stalled` |

The documents also said that anyone can check evidence, and gave no bytes for it. Section 11 of `docs/protocol.md` has them now. It was written from the code, by the author of the
Go that reads it, so it has had no second reader. No run has produced a pair of seals as evidence.

Still not tried from outside: restarts, and a lane that is known to be left out.

## The runs with 30 promises

At `dfdba71`, with version 3 of the protocol and `ledger_ms = 0`. Each was run once, with a fresh seed, one after the other on 32 cores that other work kept busy too: the load was 50 to 150.
Whoever ran them had read the nodes' code, and changed no rule of the checker. `small` had `-repeat 2 -hold 2s`, and `meridian` the flags of the check's README.

| network | seed | payments sent | applied | exchanges | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 557480005 | 128,144 | 117,919 | 589,696 | 1,004 | 199 | **all 30 held** |
| `meridian` | 893818536 | 121,649 | 71,176 | 897,191 | 590 | 766 | **all 30 held** |

| the longest wait, in ms | `small` | `meridian` |
| --- | --- | --- |
| at a validator that is cut off | 1,198 | 1,754 |
| at a validator that is not heard | 1,217 | 1,484 |
| at a watcher that is cut off | 899 | 1,437 |
| at a watcher that is not heard | 1,401 | 1,173 |
| at a node in a network cut in half, which is not judged | 4,000 | 5,010 |
| from the end of a cut until the node confirms a new payment | 3,403 | 3,451 |

**`meridian` was slow to come back.** After the third loss of power in a row, with one top firm's disks put back, it took 91 s of the 120 allowed until every node served and voted.
Other faults took up to 20 s. 137 nodes on one busy machine may explain that, but the cause was not established. Many payments expired in that run, and were told so.

**An earlier run broke `cut-off`:** `quick` at `f0a292a`, seed 1514219398. A validator that was unheard twice in a row took 4.5 s to find out the second time, because
[an answered poll ran on](checks/bugs-found.md#a-second-reading-by-someone-who-wrote-none-of-it). With that mended, the same seed held all 30.

## The third runs with 29 promises

The two findings of the [runs before](#the-second-runs-with-29-promises) were fixed in `88669e3`. These runs are on its nodes, once each, with fresh seeds and the checker
unchanged, by someone who read none of the nodes' code. They ran at the same time on 22 cores, and the load averaged 45 on 32.

| network | seed | payments sent | applied | exchanges | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 2948113878 | 150,774 | 135,426 | 448,756 | 86 | 120 | **all 29 held** |
| `meridian` | 160851164 | 84,383 | 73,344 | 442,598 | 73 | 765 | **all 29 held** |

| the longest wait, in ms | `small` | `meridian` |
| --- | --- | --- |
| at a validator that is cut off | 1,456 | 1,211 |
| at a validator that is not heard | 1,404 | 1,739 |
| at a watcher that is cut off | 1,212 | 1,086 |
| at a watcher that is not heard | 1,125 | 1,304 |
| from the end of a cut until the node confirms a new payment | 4,260 | 4,288 |

The machine was less busy than before, and `meridian` was up in 5 s, not 11. So the slow start that led to the wait of 5.5 s did not recur, and one run says little about a narrow race.
`docs/api.md` now allows three seconds where links have been slow; the check's bound stays at 4 s.

The changes to the check in `fcfdfde` and `8e9ecf0` were reviewed by someone who wrote none of them. No rule, fault, load or limit of a run became milder. Two things differ: the six cuts at which
clients wait now come before the map changes, and the test that leaves a request waiting judges its new record with a bound of 2 s, not 1.5.

## The second runs with 29 promises

The three findings of the [runs before](#the-first-runs-with-29-promises) were fixed in `68f7fc3`. These runs are on its nodes, once each, with fresh seeds,
by someone who read none of the code. The first three ran at the same time on 16 cores, and the load was 45 to 270 on 32.

| network | seed | payments sent | applied | exchanges | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `quick`, the specimen | 2071304422 | 2,641 | 2,434 | 13,304 | 276 | 56 | all held |
| `small` | 1585798118 | 150,071 | 135,482 | 477,204 | 84 | 118 | **`try-later` broken**; the other 28 held |
| `meridian` | 2151100178 | 98,137 | 79,943 | 531,928 | 84 | 763 | **`cut-off` broken**; the other 28 held |
| `quick`, as in CI | 2404401741 | 7,581 | 7,041 | 28,664 | 289 | 61 | all held |

| the longest wait, in ms | the specimen | `small` | `meridian` |
| --- | --- | --- | --- |
| at a validator that is cut off | 1,589 | 1,321 | **5,507** |
| at a validator that is not heard | 904 | 1,409 | 1,248 |
| at a watcher that is cut off | 1,511 | 1,095 | 2,680 |
| at a watcher that is not heard | 1,462 | 1,098 | 1,191 |
| from the end of a cut until the node confirms a new payment | 533 | 5,094 | 5,930 |

- **`try-later`: `overloaded` of a payment that the ledger it names has confirmed.** In the rush, 20 payments of one submission had waited 4.5 s at an
  honest validator. It put them off as of ledger 59, which has them, 3 ms after its stream gave that ledger. It is the race of `pending` and `stalled`, by a third way.
- **`cut-off`: a validator that had just started took 5.5 s to find out.** Its firm was cut off 0.6 s after ledger 2, when 137 nodes had taken 11 s to start.
  The firm's other nodes took 0.8, 1.9 and 2.7 s. 36 waits were over 4 s. In that firm's later cuts, none took over 1.2 s.

**The check had become milder in three places,** and was made strict again before these runs. It took `no_validator` from a watcher, although `docs/api.md`
says `stalled` to every request that is waiting. The short run allowed 15 s, which hid the waits of 4.9 s; it now allows 4 s, as the others do. And the new cuts
had come between the trust edits and the first old disk, whose nearness had once found missing seals; they now come before the edits. The tests doctor a record in 89 ways.

## The first runs with 29 promises

The check now has 29 promises; `cut-off`, `kept`, `not-cut-off`, `retries` and `seeds` are new. To the faults below it adds six cuts at which
clients wait, a rush whose retries are never marked, and a restart of the node that has the retired key as a seed. The tests doctor a record in 87 ways.
Each run was made once, all but the last on the nodes of `daa6292`, by someone who read none of the code. The load was 15 to 65 on 32 cores.

| network | seed | payments sent | applied | exchanges | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `quick`, with the full runs' bound of 4 s | 2183565817 | 8,000 | 7,366 | 30,480 | 330 | 59 | **`cut-off` broken**; `seeds` was not yet written |
| `quick`, the specimen | 878465642 | 2,697 | 2,426 | 14,132 | 323 | 57 | **`kept` broken**; the other 28 held |
| `quick`, as in CI, on two cores | 1115421426 | 7,950 | 7,348 | 31,778 | 309 | 58 | **`kept` broken**; the other 28 held |
| `small` | 2776354228 | 157,947 | 141,744 | 478,741 | 92 | 116 | all held |
| `meridian` | 23859103 | 98,576 | 83,907 | 537,918 | 87 | 754 | **`try-later` broken**; the other 28 held |
| `quick`, as in CI, at `fd1d507` | 394192635 | 7,843 | 7,252 | 31,248 | 311 | 60 | **`kept` broken**; the other 28 held |

| the longest wait, in ms | `small` | `meridian` | `quick`, the second and third run |
| --- | --- | --- | --- |
| at a validator that is cut off | 1,529 | 1,081 | 3,764 |
| at a validator that is not heard | 1,222 | 1,300 | 3,096 |
| at a watcher that is cut off | 921 | 1,127 | 1,568 |
| at a watcher that is not heard | 1,200 | 1,193 | 4,879 |
| from the end of a cut until the node confirms a new payment | 8,057 | 9,882 | 2,788 |

### What they found

- **`try-later`: `stalled` of a payment that the ledger it names has confirmed.** That was 4 of 49,856 `stalled` answers on `meridian`, from two
  honest validators. Three were waiting when ledger 50 closed, the first after the network had been cut in half, and came 1.1 ms after the node's
  stream gave that ledger. The fourth was at ledger 59, after a loss of power. It looks like the race of `pending` below, by another way.
- **`kept`: a watcher whose firm is not heard forgets a payment.** It said `pending`, 3 s later `stalled`, and 0.4 s after that `unknown` by id and `stalled`
  to the same bytes. That was one or two payments in each of three runs on `quick`. A ledger took them after the cut all the same.
- **`cut-off`: where ledgers close five times a second, nodes find out late.** Clients waited 4.8 to 4.9 s at a watcher whose firm was not heard, in
  all four runs. At a validator they waited up to 3.8 s, when it had been cut off shortly before; at `fd1d507`, 1.9 s.

No final answer was wrong. After the first run, `cut-off` was changed to take `no_validator` from a watcher in place of `stalled`, since the table
of reasons has it; the bound stayed. In a network cut in half, requests waited out their 5 s, which the check only reports. On `meridian`, nodes
without a fault said `stalled` 555 times, each time with a ledger over 0.5 s late.

## The runs with 24 promises

The check had 24 promises; `try-later`, `submissions`, `paging` and `members` are new. To the 18 faults of the
[earlier runs](#the-earlier-runs) it adds a rush on one firm with a kill in it, a validator made a watcher, and a replaced key whose old
node runs on. Old disks from before those changes, empty disks and a fourth loss of power follow. That makes 22 faults, the rush and two
changes of members; `quick` has no validator to spare, and so only one. Three holes in the checker were closed too: a read route that never answered
still passed, so did a node that never listed the changes of the map, and a listed change's edit was never verified.

| network | commit | seed | payments sent | applied | exchanges | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `quick`, the specimen | 4006d7d | 1833153171 | 1,296 | 1,125 | 8,181 | 174 | 46 | all held |
| `quick`, as in CI | 4006d7d | 1974980169 | 4,396 | 3,990 | 19,087 | 158 | 48 | all held |
| `quick`, the seed that had stalled | 4006d7d | 912017646 | 4,465 | 4,013 | 20,991 | 175 | 46 | all held |
| `small` | 4006d7d | 2665799607 | 83,401 | 73,022 | 279,682 | 50 | 104 | **`try-later` broken**; the other 23 held |
| `meridian` | 4006d7d | 2293250897 | 48,709 | 42,329 | 299,604 | 45 | 740 | all held |
| `quick`, as in CI | 4617c1e | 1120774795 | 4,408 | 4,007 | 19,928 | 175 | 45 | all held |
| `small` | 18e45fd | 2840917401 | 83,603 | 73,150 | 277,711 | 51 | 104 | **all held** |
| `meridian` | 18e45fd | 3908061741 | 46,124 | 40,023 | 275,619 | 42 | 731 | **all held** |
| `small`, retries unmarked | 18e45fd | 4061045239 | 82,436 | 72,484 | 272,769 | 50 | 101 | **all held** |
| `meridian`, retries unmarked | 18e45fd | 2259088180 | 46,605 | 42,091 | 267,741 | 44 | 728 | **all held** |

Each was run once, with the flags of the check's README or of CI, by someone who read none of the code, except that the last four were started by the author
of the last fix. The load was 30 to 140 on 32 cores.
On `meridian`, all 137 nodes were back within 6 s of the end of each fault.

| promise | checks on `small` | verdict | checks on `meridian` | verdict |
| --- | --- | --- | --- | --- |
| `agreement` | 14,593 | held | 51,651 | held |
| `durability` | 315,309 | held | 271,401 | held |
| `on-disk` | 27,937 | held | 2,418 | held |
| `single-spend` | 50 | held | 45 | held |
| `order` | 438,886 | held | 408,235 | held |
| `stall` | 39,736 | held | 30,266 | held |
| `ledgers` | 51 | held | 46 | held |
| `rules` | 50 | held | 45 | held |
| `headers` | 50 | held | 45 | held |
| `final-answers` | 12,172 | held | 8,701 | held |
| `reasons` | 12,172 | held | 8,701 | held |
| `bad-bytes` | 8,368 | held | 8,448 | held |
| `try-later` | 231,903 | **broken twice** | 181,081 | held |
| `submissions` | 706 | held | 520 | held |
| `indexes` | 70,761 | held | 61,676 | held |
| `reads` | 20,951 | held | 36,798 | held |
| `paging` | 15,207 | held | 21,632 | held |
| `streams` | 682 | held | 5,953 | held |
| `receipts` | 1,354 | held | 1,927 | held |
| `trust-edits` | 151 | held | 1,232 | held |
| `members` | 27 | held | 13 | held |
| `evidence` | 15 | held | 137 | held |
| `replies` | 535,422 | held | 554,969 | held |
| `progress` | 83,401 | held | 48,709 | held |

The checker's tests doctor a real record in 72 ways, at least one for each promise, and it notices each under that promise.

### What they found

**At `4006d7d`, a node said `pending` of a payment that the ledger it named had confirmed.** That was 2 of the 5,934 `pending` answers on
`small`, from two honest validators, and none of 4,051 on `meridian`. Both times a `wait_ms` of 5,000 ran out just as the ledger closed: the node's
stream gave the ledger within 20 µs of the answer, and the other waiting clients heard `confirmed` from 0.8 and 3.3 ms later. So it seems that
the answer takes its `as_of` from the new ledger and its status from before. `pending` is not final, and both clients heard `confirmed`
later. But the answer does not reflect the ledger that it names, as `docs/api.md` promises. Since `18e45fd` the node asks its replica again when a ledger has
closed meanwhile (`an_answer_that_names_the_ledger_of_a_payment_says_that_it_is_confirmed`, which fails without that).

Four things were found before that, on `quick` at `0583d8a`:

| what | seed | since |
| --- | --- | --- |
| `progress`: a watcher's dropping of a flooder's far statement never reached its disk. So the flooder had amnesia at each start, and the network stalled after a loss of power with one old disk | 912017646 | Fixed in `d0a8a00` |
| `members`: a retired key kept a link that a peer had dialled as a seed, and went on reading the ledger | 1496539661 | Fixed in `d0a8a00` |
| `try-later`: 6 of 124,500 `not_in_sync` answers, over three runs, had an `as_of` | 1496539661 | Fixed in `b9c894b` |
| `trust propose --put-node` exits with 1 when sent through the node that it replaces | 1263061767 | `docs/trust.md` says to use another node |

**The larger check was milder in places,** as someone who wrote none of it found. Every retry had come to be marked, and both trust edits entered
at one node. Both are as they were again, and the last two runs above have them so. Two differences stay: the charter gives a firm 1 MiB, which
the rush needs, and the new routes take 12 to 17% of the reads from the old ones.

## The earlier runs

Each had 18 faults: the five ways of lying, an empty disk, two old disks, a kill, a pause, a cut, a one-way cut, a lossy link,
half the firms cut off, half killed, and three losses of power everywhere. Every kill loses unsynced writes. Two trust edits come
first, one harmless and one unsafe. The machine was busy throughout, with a load of 60 to 120 on 32 cores.

| network | commit | payments sent | applied | exchanges | ledgers | nodes struck | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | 4e38a2d | 35,063 | 27,836 | 161,339 | 33 | 73 | all held |
| `small` | d3c8ef1 | 36,661 | 27,346 | 176,982 | 32 | 78 | all held |
| `small`, 500 ms ledgers | d3c8ef1 | 19,490 | 15,834 | 93,311 | 55 | 83 | all held |
| `quick`, six runs as in CI | d3c8ef1 | 12,086 | | 71,093 | | | all held |
| `meridian` | fc3bfd9 | 26,441 | 14,653 | 267,548 | 28 | 578 | **`trust-edits` broken**; the other 19 held |
| `small` | fc3bfd9 | 34,418 | 27,060 | 167,711 | 32 | 75 | all held |
| `meridian` | e067a1e | 18,920 | 13,114 | 170,057 | 25 | 578 | all held |
| `small` | e067a1e | 34,866 | 26,006 | 173,474 | 33 | 83 | all held |

The two at `e067a1e` were run once each after the fix below, `meridian` with the same seed.
The two at `fc3bfd9` were run once each, by someone who wrote none of the code, at a load of 40 to 245. `meridian` had
`-at-once 4 -hold 6s -outputs 30000 -rate 200 -reads 500` and seed 1638418025; `small` had seed 1617557091.

Payments that were not applied were invalid, rivals, or expired in a stall. Each got a final answer.

### What they found

**On `meridian`, one firm could not prove a change of the map.** Ledger 3 changed it. The four nodes of `m05` were backed up just
then, and came back with those disks, which held the ledger but hardly any of its seals. At ledger 28, `/v1/trust/changes` on each
still answered 200 with 4 seals, which prove nothing; the other 133 nodes had 130. A node fetches missing seals for a receipt, but
not for this route, nor by itself. Seals go to the log once a second, so by the code a plain crash at that moment would do the same.
No reader is misled, but none can follow the map through such a node. Since `e067a1e` the route gathers seals as a receipt does, and
otherwise says `try_later`. Nodes now also [gather them unasked](membership-under-faults.md), and take the seals of keys that have been retired since.

**No other promise broke in those runs.** Headers, state hashes (of one page of spent bits and of two, with pending and enacted edits), seals and receipts
came out byte for byte from `docs/protocol.md`, at the first try.

**One run ended with the whole network silent.** On `quick`, `east-1` had lied by flooding, which signs
for slot 2⁶⁴ − 1. Its peers kept that statement, so it had amnesia at every later start. Then power was lost just as ledger 85 closed,
and `north` came back with an old disk. That made two amnesiacs among four validators that need three; only `south-1` of the validators
still had ledger 85. All stayed in `starting` for the two minutes, and gave no answer, wrong or right. `docs/safety.md` says that such a
network waits. We had taken a liar to be honest again once it stops. For a time the flood was moved after the
losses of power, which made the check less strict. It is back before them, and the system was mended instead: peers
[drop the forgery](a-forged-vote-muted-its-node.md#peers-kept-the-forgery).

**In the documents:**

- `trellis-lab node` could not be used from them: its input was not described, nor that it accepts only the lab's keys.
- A damaged signature gets `try_later` not only under overload, but also from a node that is stalled or not in sync (765 times in one run).
- The `try_later` of a node that is not in sync has a null `as_of`.
- `max_lifetime_ms` could be set at the founding, but that and its default were written nowhere.
- The `edits` vectors apply one after another, not each to the genesis.

## With overlapping slots

The new formats came out byte for byte from the page at the first try, stale entries and delayed edits included. The vectors have a
window of one, so only live records show those. With `ledger_ms = 0` the five promises held in every run. Three lesser ones broke:

- **An overloaded node put off payments that it had confirmed**, 50 times in two runs. A full queue refuses without asking the replica,
  and the reply was checked again only if a ledger had closed meanwhile. Now such a refusal always is.
- **`trellis audit` called healthy folders unsound** after a loss of power, 4 times in one run: it allowed four unsealed ledgers, and
  twelve had closed at once. It now allows four windows.
- **A watcher refused every payment** for 72 ledgers after its only validator had been cut off. At rest that would be ten minutes, since
  its own refusals keep the network idle. It now asks for ledgers meanwhile, and goes back as soon as one takes that validator's lane.

The named scenarios of the simulator all ran with a window of one. Giving them twelve failed 27, most because they count ledgers. Reading
those failures, and following the advice to override rather than only looking at it, found more:

| Found | Cause | Now |
| --- | --- | --- |
| An advised override replaced a confirmed ledger, in 6 of 16 runs with four disks of five lost | A wiped node relayed its own forgotten statement, from which peers took it to hold that ledger | It relays only others' |
| The same, in 4 of 16 with three lost | The advice looked only at the open slots, and an override frees all later ones | It looks at every peer's tip too. 256 runs were clean |
| Nodes said `stalled` for good while ledgers closed each second | Where slots take over 3 s, the oldest open one is always that overdue | The time counts from the last ledger |
| A rest of 8 s outlasted short lifetimes | The charter allows a lifetime of one second | A rest is at most a quarter of it |

The scenarios of crashes, partitions and blackouts now run at both paces. One does not: an hour without a quorum goes over the
simulator's limit of 320,000 messages, since each reminder is answered with a window of statements.

## What is weak

- Runs take about six minutes, so checkpoints, packed outputs and long catch-ups are hardly reached.
- Nodes are `trellis-lab node`, and the cuts and lies are the lab's. That they happen shows in the record: ledgers stop, the liars' bad
  payments are passed over, and evidence names a liar. A cut drops messages and leaves the connections up.
- A seed repeats the choice of firms, but not the timing. A race as narrow as that of `pending` shows in one run and not in the next.
- `on-disk` takes the word of `trellis audit` for what a dead node's folder holds.
- Whether the limit of 262,144 bytes on a batch includes the two counts is not clear from the text; no batch came near it.
