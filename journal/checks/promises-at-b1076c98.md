# A verdict on each promise, at b1076c98

This is the report of an independent check of clients' requests against the promises, in its own words. The verdicts are model-labelled, and its scripts are not in this repository.

All ran on four cores of a machine whose load average was 100 to 550, with a disk that was at times saturated. That is outside the promises' "sound machines", so no time bound is confirmed or refuted here.
"Held" means that no check of it failed, except as its row says. "Held in part" means that a part was not tried, or is in doubt.

- **Runs** had five validators, a watcher, two firms with twins on PostgreSQL and one on SQLite. Payments live 30 s and snapshots come every 256 ledgers, which are not the defaults. From run 2 on they have reloads, freezes, erasures and `pg_restore`. I planted no faults to prove those new checks.
  - Run 1: 25,630 requests, 20 faults. Only G9 failed.
  - Run 2, with screening and a liar: 22,380 requests, 19 faults. G2, G9 and L1 failed. Its alarms about tokens, and the one payment that "nobody ordered", were mine: I took the log's line about the certificate for the end of a reload.
  - Run 3 broke off, and was not judged. By that same slip, edits overlapped at twins, which then refused to start, as documented. My limit of 60 s also cut a `pg_restore` short.
  - Run 4: 11,905 requests, 19 faults. It never drained, and 651 waits were given up; my starved relay made a round trip to the database take 50 to 195 ms. Its books were read while keys were open, which gave many alarms. Judged by its last books, those left concern keys, payouts and orders that the clients had abandoned.
  - Run 5, like run 4 with a quicker relay and a slightly lower rate: 8,115 requests, 23 faults. G9 failed twice. One alarm each for M3 and M10 was mine: I mixed up two remittances in one append.
  - Run 6, with a liar and a copy on another database: 14,050 requests, 20 faults. It led to find 1303. See also H2.
- **Node check** is `outside-check`. Its first try (seed 1301, `small.toml`) broke off when a node refused an edit for a slow disk. Checks such as `progress` and `receipts` failed with it. Before that, `kept` had failed for 10 payments that no ledger took, while ledgers lagged by 2 to 3 s. The second (seed 1304, `quick.toml`, half the rate, a disk in memory) passed all 35 checks.
- **Gateway check** is `outside-check/gateway`, seed 1302, over 35,000 orders. All 23 checks passed at the first try.
- **Trials:** all 51 untimed ones passed at the first try. **Scenarios** are the outsider's.
- **Mishaps** is the node check's second schedule, seed 1303. All 32 checks passed at the first try. Of eight scenarios, six passed; see L6 and O20.

| Id | Verdict | Evidence |
| --- | --- | --- |
| S1 | held | All nodes had one chain in every run. Node check: `agreement`, 22,256 checks |
| S2 | held | Node check: `durability` 55,179, and `on-disk` 4,943 with unsynced writes lost |
| S3 | held | Nodes with old and empty disks ended with the same ledgers, also beside liars (node check, runs) |
| S4 | held | Replays of the node check and the runs. First, run 2 had one alarm for each: my checker lacked the issuer's outputs of the genesis. Mended |
| S5 | held | Runs, and node check: `final-answers` and `reasons`, 2,622 each |
| S6 | held | Runs, and node check: `final-answers` and `reasons`, 2,622 each |
| S7 | held | Runs, and node check: `final-answers` and `reasons`, 2,622 each |
| S8 | held | Node check: `bad-bytes` 1,006 |
| S9 | held | Runs, and node check: `final-answers` and `reasons`, 2,622 each |
| S10 | held | Runs, and node check: `final-answers` and `reasons`, 2,622 each |
| S11 | held | Replays of the node check and the runs. First, run 2 had one alarm for each: my checker lacked the issuer's outputs of the genesis. Mended |
| S12 | held | Runs, and node check: `streams` 8,244 |
| S13 | held | Runs, and node check: `order` 87,471 |
| S14 | held in part | 333 requests in runs 1 and 2. No machine was restored with its memory |
| S15 | held | Runs, and node check: `order` 87,471 |
| S16 | held | Node check: `paging` 1,768 |
| S17 | held | Runs, and node check: `stall` 1,410 |
| S18 | held | Kills, power cuts, old and empty disks left no evidence. Trials `old-backups`, `read-errors` |
| S19 | held | Kills, power cuts, old and empty disks left no evidence. Trials `old-backups`, `read-errors` |
| S20 | held in part | Old disks beside liars. No snapshot with memory |
| S21 | held | Five kinds of liar in the node check. Trials `colleague`, `wallet-proofs` |
| S22 | held | Nodes with old and empty disks ended with the same ledgers, also beside liars (node check, runs) |
| S23 | held in part | Node check: one unsafe edit was refused. No unsafe genesis |
| S24 | held in part | Scenario `edits_in_a_partition`. No change of the charter |
| S25 | not exercised | Not staged in the hour |
| S26 | held | Node check: `motions`. Trial `issuer-returns` |
| S27 | held | Trial `withheld-seal`. Node check: `trust-edits` 39 |
| S28 | held | Trial `proved-restart` |
| S29 | held in part | Trial `proved-restart`, for nodes. No gateway met a restart |
| S30 | held in part | Mishaps: `clocks` 14,938, with leaps. Scenario `clocks_two_ahead`. No liar pushed close times, and lost turns were not counted |
| S31 | not exercised | Not staged in the hour |
| S32 | held | Mishaps: `damage` 53, `full-disks` 16. Scenario `rot_while_running`, trial `read-errors` |
| S33 | held | No honest node was accused in any run, check or trial |
| S34 | held in part | Trials `gateway-old-freeze`, `gateway-records`. No frozen wallet tried to spend |
| S35 | held | Node check: `appends` 3,070 with cloned and restored writers, and 4,664 in its first try. Trial `account-bounds` |
| S36 | held | Node check: `transfers` 9,792, and 11,326 in its first try |
| S37 | held in part | Keys were replaced under load (`appends`). No admin tried it alone |
| L1 | held in part | Run 1: 9 of 9 calm payments, at a low rate. Run 2: 1 of 2 took over 5 s, on starved cores. Not at scale |
| L2 | not exercised | It needs 130 validators on half-idle machines. I had four full cores |
| L3 | held | Ledgers closed with one firm down or lying (runs, node check) |
| L4 | held | Node check: `progress` 12,758, `kept` 189. First, both failed in its starved first try |
| L5 | held | Ledgers closed with one firm down or lying (runs, node check) |
| L6 | held in part | Stalls by cuts and kills ended by themselves. Scenario `needed_node_has_amnesia` failed: the stated exception, bugs 46 and 633 |
| L7 | held | Node check: `cut-off` 1,059, with a bound of 4 s. Run 1: 20, with 3.5 s |
| L8 | not exercised | Not staged: times mean nothing on these cores |
| L9 | not exercised | Only the simulator has a leader that leaves payments out. The lab's five liars do not |
| L10 | not exercised | Not staged: times mean nothing on these cores |
| L11 | held | Node check: `cut-off` 1,059, with a bound of 4 s. Run 1: 20, with 3.5 s |
| L12 | not exercised | Not staged: times mean nothing on these cores |
| L13 | not exercised | Not staged: times mean nothing on these cores |
| L14 | not exercised | Scenario `retries` and the node check's `retries` passed, but they do not time new payments against a backlog |
| L15 | not exercised | Not staged: times mean nothing on these cores |
| L16 | not exercised | Not staged: times mean nothing on these cores |
| L17 | held in part | When the shared disk was saturated, a node said "disk is slow or has hung". Not timed |
| L18 | not exercised | Not staged: times mean nothing on these cores |
| L19 | held | Empty disks in the runs and the node check: each voted again |
| L20 | not exercised | Not staged: times mean nothing on these cores |
| L21 | held | Node check: `rest` |
| L22 | held in part | Links came back after every cut. Not timed |
| L23 | held in part | Mishaps: `clocks` 14,938, with leaps. Scenario `clocks_two_ahead`. No liar pushed close times, and lost turns were not counted |
| L24 | held in part | Staged alone: beside a token on 100 busy connections, another got 29 of 29 replies within 0.39 s, and the needed node voted. Memory was not tried |
| L25 | held | Staged alone: 3,130 idle connections to a needed node with 512 files. A client got 88 of 88 replies, and a payment took 1.9 s just after a peer's restart |
| L26 | held in part | Edits took effect with no restart (node check). Not counted in ledgers |
| O1 | held in part | Mishaps: `archives` 32. Archives were lost and damaged, and all nodes were rebuilt from one. No S3, receipt from an archive or interrupted restore |
| O2 | not exercised | Not staged in the hour |
| O3 | not exercised | Not staged in the hour |
| O4 | held in part | Mishaps: nodes that prune gave every ledger in the end |
| O5 | held in part | Mishaps: `archives` 32. Archives were lost and damaged, and all nodes were rebuilt from one. No S3, receipt from an archive or interrupted restore |
| O6 | held in part | Mishaps: `archives` 32. Archives were lost and damaged, and all nodes were rebuilt from one. No S3, receipt from an archive or interrupted restore |
| O7 | held in part | A node over its budget warned in its status, set off `TrellisOverBudget`, and went on. Too little data for pruning |
| O8 | not exercised | Not staged in the hour |
| O9 | not exercised | Not staged in the hour |
| O10 | held in part | Mishaps: `archives` 32. Archives were lost and damaged, and all nodes were rebuilt from one. No S3, receipt from an archive or interrupted restore |
| O11 | held in part | Mishaps: `archives` 32. Archives were lost and damaged, and all nodes were rebuilt from one. No S3, receipt from an archive or interrupted restore |
| O12 | held in part | Audits of all nodes passed after each run, and found damaged archives in the mishaps. The named fault was not judged |
| O13 | held in part | Scenario `retries`: 7 starts from a snapshot. No fetch was interrupted on purpose |
| O14 | held | Mishaps: `damage` 53, `full-disks` 16. Scenario `rot_while_running`, trial `read-errors` |
| O15 | held in part | Mishaps: `full-disks` 16. No lack of file descriptors |
| O16 | held | Scenario `folder_of_a_sibling` |
| O17 | held | Trials `old-backups`, `stale-override`, `restart-advice` |
| O18 | held | Trials `old-backups`, `stale-override`, `restart-advice` |
| O19 | held in part | Trial `proved-restart`. No unproved plan |
| O20 | held in part | Trial `proved-restart` passed. Scenario `recover_with_disks` restarted, and then failed: readmitting a firm was refused as unsafe, with a witness. Its map probably predates the rollback margin; not traced |
| O21 | held | Trials `proved-restart`, `half-restart` |
| O22 | not exercised | Trial `upgrade-together` could not set up: the old release's folder has no `trellis-lab` |
| O23 | not exercised | Not staged in the hour |
| O24 | held in part | Trial `protocol`. Node check: `motions`. No late upgrade |
| O25 | held in part | Node check: `members`, `motions`. No expulsion |
| O26 | held in part | `trust plan` made the node check's motions. `trust check` was not judged |
| O27 | not exercised | Not staged in the hour |
| O28 | not exercised | Not staged in the hour |
| O29 | held in part | Trial `issuer-returns`. No `--seize` |
| O30 | held in part | Trial `junk`. No junk rule refused a payment |
| O31 | held in part | Node check: `members`, `seeds`. Trial `relay` |
| O32 | held in part | Trial `access`, on loopback and without TLS |
| O33 | held in part | Trial `access`, on loopback and without TLS |
| O34 | held | Node check: `submissions` 181, `replies` 106,987 |
| O35 | held in part | Alerts' run: 0 while ledgers closed, 1 in the stall. Names were not judged |
| O36 | held in part | Bad input gave 2 in Staged alone. No systemd |
| O37 | **broke** | **Find 1302:** no `TrellisAmnesia` for a needed node. All metrics exist, and 20 of the 33 alerts fired on a real Prometheus. Slow disk, slow confirmations, disk filling and a short stall came from the machine. Quiet was watched for only 2.5 minutes |
| O38 | not exercised | Not staged in the hour |
| W1 | held | Trial `sdk-keys` |
| W2 | held in part | Staged alone: SDK and command confirmed within 3.1 s with two of three nodes frozen, cut off or dead. For a failure the documents now say that a wallet waits for a second node; not run |
| W3 | held in part | Two frozen nodes added 1.5 to 1.7 s. The p95 rule was not measured |
| W4 | held in part | Staged alone: a restored folder gave its old answer, and refused a later key. Not the SDK |
| W5 | held in part | Trial `sdk-keys`. Not timed |
| W6 | held in part | Staged alone: four equal orders were four payments, at each wallet. One after another |
| W7 | not exercised | Not staged in the hour |
| W8 | not exercised | Not staged in the hour |
| W9 | held | Trials `wallet-proofs`, `retired-keys`, and the SDK's two |
| W10 | held | Trial `sdk-exchange` |
| W11 | held | Staged alone: all three refused a co-signer's own input, and the controls signed. Trial `wallet-draft` |
| W12 | held in part | Trial `sdk-keys`, with 60 orders |
| G1 | held | Gateway check: `once` 31,654. Runs. First, runs 2 and 4 had false alarms (see above) |
| G2 | **broke** | **Find 1301:** a later answer gains a beneficiary, with a healthy partner. Run 2 had 52 such answers. No status, id or amount changed: `same-answer` 25,786 |
| G3 | held | Changed and malformed requests in the runs |
| G4 | held | Runs. Gateway check: `books` 72,814, `adds-up` 135,768. See G1 for false alarms |
| G5 | held in part | Trial `gateway-liar`, and `true-answer` 56,802. The half second was not timed |
| G6 | held | Runs. Gateway check: `books` 72,814, `adds-up` 135,768. See G1 for false alarms |
| G7 | held | Runs: whole balances under rival keys. Trial `gateway-takings` |
| G8 | held | Runs. Gateway check: `twins` 2,879 |
| G9 | held in part | Trial `gateway-stall` passed. But replies took over 21 s in runs 1 (9), 2 (453), 4 (1,100) and 5 (2), under several faults and on starved cores. Staged alone, a silent partner gave 18 and 22 s on a saturated disk, and then at most 14 s in six tries. Open lead |
| G10 | held | Orders in bulk in the runs and the gateway check |
| G11 | not exercised | Not staged in the hour |
| G12 | held | Staged alone: one of six rivals got a number, and a `PUT` kept other fields |
| G13 | held | Staged alone: a bad line was named, and nothing was imported |
| G14 | held | 30 receipts a run. Trial `gateway-receipt` |
| G15 | held | Gateway check: `privacy` 16,860 |
| G16 | held in part | No alarm in honest runs. No theft was staged |
| G17 | not exercised | It needs 16 to 32 free cores |
| G18 | held | Staged alone: all three slips gave exit code 2 |
| A1 | held | Runs, with backups, empty books and `pg_restore`. Gateway check: `restore` 2,849. First, runs 3 and 4 failed (see above) |
| A2 | held in part | No key was decided twice: trial `gateway-copy`, the gateway check, run 6. But see find 1303 |
| A3 | **broke** | **Find 1303:** details that are sent again to a copy bring a false, final `declined`. With the spare copy, the final books of runs 2 and 5 lacked no details |
| A4 | held in part | Runs, and trial `partner-recall`. But see find 1301 |
| A5 | held in part | It was ready 6.4 s after a lagging standby's promotion, on starved cores |
| A6 | held in part | Twins went on through kills and pauses. Not timed |
| A7 | not exercised | Not staged in the hour |
| A8 | not exercised | Not staged in the hour |
| A9 | held in part | Trial `gateway-records`. Not under load |
| A10 | held | Node check: `transfers` 9,792, and 11,326 in its first try |
| A11 | held in part | Trial `gateway-wind-up`. No expulsion, and no kill of the command |
| A12 | held in part | Trial `gateway-wind-up`. No expulsion, and no kill of the command |
| P1 | held | Runs. Gateway check: `payouts` 6,745. Run 4 had false alarms |
| P2 | held | Trial `gateway-approval`, and the runs |
| P3 | held | Runs. Gateway check: `payouts` 6,745. Run 4 had false alarms |
| P4 | held | Runs. Gateway check: `payouts` 6,745. Run 4 had false alarms |
| P5 | held | Trial `gateway-approval`, and the runs |
| P6 | not exercised | Not staged in the hour |
| P7 | held in part | No row failed without cause in runs 1, 2 and 5. In run 6, 88 did: see find 1303. Causes of pauses and delays were not judged |
| P8 | held in part | No row failed without cause in runs 1, 2 and 5. In run 6, 88 did: see find 1303. Causes of pauses and delays were not judged |
| P9 | held | Gateway check: payouts were ordered again after restores |
| P10 | not exercised | Not staged in the hour |
| M1 | held | Runs. Gateway check: `requests` 2,102, `holds` 2,081 |
| M2 | held | Runs. Gateway check: `requests` 2,102, `holds` 2,081 |
| M3 | held | Runs. Gateway check: `one-refund` 3,532, `part-refunds` 739. First, runs 4 and 5 had false alarms (see above) |
| M4 | held | Runs. Gateway check: `requests` 2,102, `holds` 2,081 |
| M5 | held | Runs. Gateway check: `requests` 2,102, `holds` 2,081 |
| M6 | held | Runs. Gateway check: `requests` 2,102, `holds` 2,081 |
| M7 | held in part | Captures were screened in run 2. None was blocked |
| M8 | held in part | Whole and partial refunds raced in the runs. None of a deposit |
| M9 | not exercised | Not staged in the hour |
| M10 | held | Runs. Gateway check: `one-refund` 3,532, `part-refunds` 739. First, runs 4 and 5 had false alarms (see above) |
| T1 | held | Runs, and trial `gateway-treasury`: 60 orders, 8 restores. Run 4 had false alarms |
| T2 | held | Runs, and trial `gateway-treasury`: 60 orders, 8 restores. Run 4 had false alarms |
| T3 | held | Runs, and trial `gateway-treasury`: 60 orders, 8 restores. Run 4 had false alarms |
| T4 | held | Runs, and trial `gateway-treasury`: 60 orders, 8 restores. Run 4 had false alarms |
| T5 | held | Staged alone: `unknown_customer` |
| T6 | not exercised | Not staged in the hour |
| T7 | held in part | Each order's last status had its event |
| T8 | not exercised | Not staged in the hour |
| D1 | held | Runs. Gateway check: `whole` 18,643, `trades` 7,257 |
| D2 | held in part | Keys stayed free, and no money stayed set aside. For the 10 s see G9 |
| D3 | held in part | Trial `partner-flood` passed: the p99 was 0.34 s before and 0.55 s beside 13,716 requests. It was 1.6 s afterward, so the machine's noise is larger than the effect |
| D4 | held | Rivals for one quote in the runs. Trial `partner-sender` |
| D5 | held | Trial `gateway-price` |
| D6 | not exercised | Not staged in the hour |
| D7 | held in part | Trial `gateway-payee-token`: a firm with no numbers heard none |
| D8 | held | Numbers changed hands in the runs. Trial `gateway-payee-token` |
| D9 | not exercised | Not staged in the hour |
| D10 | held in part | Trials `partner-payee`, `gateway-access`. Logs were not searched |
| D11 | held in part | `accepts_remittances: false` in the runs |
| D12 | held | Run 5: 98 tries of added and removed tokens, through restores. Trials `gateway-reload`, `gateway-access`. First, run 2 had five false alarms, and run 3 exits (see above) |
| D13 | held | Run 5: 98 tries of added and removed tokens, through restores. Trials `gateway-reload`, `gateway-access`. First, run 2 had five false alarms, and run 3 exits (see above) |
| D14 | held in part | Trial `gateway-reload`, and `reload_failed` in the alerts' run. No TLS |
| D15 | not exercised | Not staged in the hour |
| H1 | held | Runs. Gateway check: `webhooks` 379,131. Not checked against the schema. Run 4 had false alarms |
| H2 | held in part | Ids and amounts never changed. In run 6, five review events had `proposal.kind` as `payment` in one call and `unknown` in another, which is documented for a lost request |
| H3 | held | Runs. Gateway check: `webhooks` 379,131. Not checked against the schema. Run 4 had false alarms |
| H4 | held in part | Events that got 500 or 422 came again. Pauses and halving were not judged |
| H5 | held in part | Events that got 500 or 422 came again. Pauses and halving were not judged |
| H6 | held in part | Trial `gateway-audit`: the same id and body |
| H7 | held in part | No event was skipped after a restore. Repeats were not counted |
| C1 | held | Runs 2 and 5: each payment had an earlier `allow`, through outages. Gateway check: `screening` 66,314 |
| C2 | held | Runs 2 and 5: each payment had an earlier `allow`, through outages. Gateway check: `screening` 66,314 |
| C3 | held | Rival verdicts in the runs. Trial `gateway-records` |
| C4 | held | Gateway check: `blocks` 34,131, and `screening` |
| C5 | held | Gateway check: `blocks` 34,131, and `screening` |
| C6 | held in part | Customers' limits: `limits` 265. No token's limit, and no midnight |
| C7 | held | Rival verdicts in the runs. Trial `gateway-records` |
| C8 | not exercised | Not staged in the hour |
| C9 | held | Runs 2 and 5: each decided key was in the log, also in emptied books. Twins' logs said "cut short" after restores, as documented. Trial `gateway-audit` |
| C10 | held | Runs 2 and 5: 2,774 checks of dumps, lists, replies and webhooks, with erasures that raced payments. Trial `gateway-erasure` |
| C11 | held | Runs 2 and 5: none of 72 orders after a freeze was paid |
| C12 | held in part | Both firms' final records were equal. But in find 1301 the sender's webhook lacks the beneficiary |
| C13 | held in part | Trial `gateway-records`: statements add up. No schema |
| C14 | held in part | It passed after every run, at rest. No difference was planted |
| C15 | held in part | Gateway check: `adds-up`. Not from an archive |
| C16 | not exercised | Not staged in the hour |
| U1 | not exercised | I had no build of 0.1.0 or 5c0b2fb9 |
| U2 | not exercised | I had no build of 0.1.0 or 5c0b2fb9 |
| U3 | not exercised | I had no build of 0.1.0 or 5c0b2fb9 |
| U4 | not exercised | I had no build of 0.1.0 or 5c0b2fb9 |
| U5 | not exercised | I had no build of 0.1.0 or 5c0b2fb9 |
| U6 | not exercised | I had no build of 0.1.0 or 5c0b2fb9 |
| U7 | not exercised | I had no build of 0.1.0 or 5c0b2fb9 |
| U8 | held | Staged alone: answers and names moved, and the old file refused to start |
