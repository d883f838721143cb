# A verdict on each promise, at 303143b2

This is the report of an independent check of clients' requests against the promises, in its own words. The verdicts are model-labelled, and its scripts are not in this repository.

All ran on four cores, mostly two networks at a time, while `uptime` gave a load of 33 to 120 on 32 cores. That is outside the promises' "sound machines", so a time bound that was missed is not refuted. Times and loads are at the end.
"Held" means that no check of it failed, except as its row says. Raw alarms stay in the rows, also where I overruled them.

- **Records r1 to r6** had five validators, a watcher, two firms with twins on PostgreSQL, one on SQLite. r3 has images of machines, r4 a liar and faults that outlast a payment's life, and r5 a copy on another database. r6 has one fault at a time and the default lifetime; the others have 30 s.
- **The checker** is [an earlier check's](promises-at-b1076c98.md), extended. I planted no faults to prove it. I mended three slips of my own in it: a missing field, orders that staff had allowed, and a failover that overlapped the next.
- **Node check:** twice with seed 1501. 34 of 35 checks held each time, and `receipts` failed (find 1501). **Mishaps:** `receipts`, `progress` (see L4) and `archives` (see O12) failed, and 29 held.
- **Trials:** those that ended within my limit of 15 minutes all held; the rest did not run. **Scenarios:** five ran, and held. The list's other 18 did not run.
- **Gateway check: no verdict.** I stopped it for lack of time after 26,000 orders, before it had judged. An emptied database took 67 s to be ready in it.
- I did not run the scripts of the 197 earlier bugs. Their kinds of request and fault are in the records, but for the back office, files, upgrades and restarts of the network.

## nodes.md and gateways.md

Sources: `n:` node check, `m:` its mishaps, `g:` gateway check, `t:` trial, `s:` scenario, `b:` a bug's script.

| Id | Verdict | Evidence |
| --- | --- | --- |
| S1 | held | 109,935 cases in the records. n:agreement m:agreement s:power_cuts |
| S2 | held | 4,150 cases in the records. n:durability n:on-disk s:power_cuts |
| S3 | held | 109,098 cases in the records. n:ledgers |
| S4 | held | 36,039 cases in the records. n:single-spend |
| S5 | held | 7,448 cases in the records. n:final-answers s:rivals_across_cuts |
| S6 | held | 6,373 cases in the records. n:final-answers n:reasons |
| S7 | held | 2,223 cases in the records. n:retries |
| S8 | held | 140 cases in the records. n:bad-bytes |
| S9 | held | 1,885 cases in the records. n:try-later n:reasons |
| S10 | held | 30,310 cases in the records. n:rules s:stall_past_expiry |
| S11 | held | 49,479 cases in the records. n:rules n:spans |
| S12 | held | 106,462 cases in the records. n:streams n:headers |
| S13 | held | 14,361 cases in the records. n:order |
| S14 | in part | 923 cases in the records. Left out: no machine was put back with its memory |
| S15 | held | 16,619 cases in the records. n:order n:reads |
| S16 | held | 318 cases in the records. n:paging |
| S17 | held | 4,150 cases in the records. n:stall |
| S18 | held | 43 cases in the records. n:evidence s:power_cuts |
| S19 | held | 38 cases in the records. t:old-backups s:old_disk_contradicts |
| S20 | in part | t:old-backups. Left out: no snapshot with memory |
| S21 | held | n:evidence t:colleague t:wallet-proofs |
| S22 | held | 109,098 cases in the records. n:ledgers |
| S23 | in part | n:trust-edits. Left out: no unsafe genesis |
| S24 | in part | s:edits_in_a_partition. Left out: no change of the charter |
| S25 | not exercised |  |
| S26 | held | n:motions t:issuer-returns |
| S27 | held | t:withheld-seal n:trust-edits |
| S28 | held | t:proved-restart |
| S29 | in part | t:proved-restart t:half-restart. Left out: only nodes met a restart |
| S30 | in part | m:clocks. Left out: no liar pushed close times |
| S31 | not exercised |  |
| S32 | held | m:damage m:full-disks t:read-errors |
| S33 | held | 36 cases in the records. n:evidence |
| S34 | in part | t:gateway-old-freeze t:gateway-records. Left out: no frozen wallet tried to spend |
| S35 | held | n:appends t:account-bounds |
| S36 | held | 29,972 cases in the records. n:transfers |
| S37 | held | n:appends |
| L1 | in part | 2,457 cases in the records. Left out: low rates on six nodes, not 6,000 a second on 130 |
| L2 | not exercised |  |
| L3 | held | The mishaps' alarm is under L4. 11 cases in the records. n:progress |
| L4 | in part | It held in the records and both node checks. In the mishaps, two submissions of a transfer's bare bytes got `try_later` (`not_yet`) for the remaining two minutes, after all clocks had leapt by a day. A lead. 5,563 cases in the records. n:progress n:kept |
| L5 | held | 11 cases in the records |
| L6 | in part | 5,578 cases in the records. s:stall_past_expiry. Left out: the stated exception (bugs 46, 633) was avoided |
| L7 | held | n:cut-off |
| L8 | in part | 661 cases in the records. Left out: judged by 5 s, and not by 0.6 s |
| L9 | not exercised |  |
| L10 | not exercised |  |
| L11 | held | n:cut-off |
| L12 | not exercised |  |
| L13 | in part | n:try-later. Left out: only the node check's short rush |
| L14 | in part | n:retries. Left out: new payments were not timed against a backlog |
| L15 | not exercised |  |
| L16 | not exercised |  |
| L17 | not exercised |  |
| L18 | not exercised |  |
| L19 | not exercised |  |
| L20 | not exercised |  |
| L21 | held | n:rest |
| L22 | in part | 15 cases in the records. Left out: timed only by the next ledger |
| L23 | in part | m:clocks. Left out: lost turns were not counted |
| L24 | in part | t:access. Left out: no flood by a token |
| L25 | not exercised |  |
| L26 | in part | n:trust-edits. Left out: not counted in ledgers |
| O1 | in part | See O12. Alarms: m:archives. Left out: no S3 |
| O2 | not exercised |  |
| O3 | not exercised |  |
| O4 | in part | See O12. Alarms: m:archives. Left out: not beside a failing archive |
| O5 | held | See O12. Alarms: m:archives |
| O6 | held | See O12. Alarms: m:archives |
| O7 | not exercised |  |
| O8 | not exercised |  |
| O9 | not exercised |  |
| O10 | in part | See O12. Alarms: m:archives. Left out: not interrupted |
| O11 | in part | See O12. Alarms: m:archives. Left out: no unclean stop |
| O12 | in part | All audits of nodes passed. The mishaps' one alarm looks like the check's own: it called an archive sound whose node had jumped to a snapshot 0.5 s before SIGTERM, and lacked the skipped ledgers. The audit said so. 36 cases in the records. Alarms: m:archives. Left out: the named fault was not judged |
| O13 | not exercised |  |
| O14 | held | m:damage t:read-errors |
| O15 | in part | m:full-disks. Left out: no lack of descriptors |
| O16 | not exercised |  |
| O17 | held | t:old-backups t:restart-advice |
| O18 | held | t:stale-override |
| O19 | in part | t:proved-restart t:restart-advice. Left out: no unproved plan |
| O20 | held | t:proved-restart |
| O21 | held | t:half-restart |
| O22 | not exercised |  |
| O23 | not exercised |  |
| O24 | in part | t:protocol n:motions. Left out: no late upgrade |
| O25 | held | n:members n:motions |
| O26 | in part | n:motions. Left out: `trust check` was not judged |
| O27 | not exercised |  |
| O28 | not exercised |  |
| O29 | in part | t:issuer-returns. Left out: no `--seize` |
| O30 | in part | t:junk. Left out: one rule |
| O31 | held | n:members n:seeds t:relay |
| O32 | in part | t:access. Left out: no TLS |
| O33 | in part | t:access. Left out: no TLS |
| O34 | held | 158 cases in the records. n:submissions n:replies |
| O35 | not exercised |  |
| O36 | in part | 11 cases in the records. Left out: only SIGTERM, and no systemd |
| O37 | not exercised |  |
| O38 | not exercised |  |
| W1 | not exercised |  |
| W2 | held | t:wallet-liar |
| W3 | not exercised |  |
| W4 | not exercised |  |
| W5 | not exercised |  |
| W6 | not exercised |  |
| W7 | not exercised |  |
| W8 | not exercised |  |
| W9 | **broke** | Find 1501: receipts cannot be had from a node at which many requests wait. No false receipt was seen. t:wallet-proofs t:retired-keys. Alarms: n:receipts; b:1501 |
| W10 | not exercised |  |
| W11 | in part | t:wallet-draft. Left out: not the SDK |
| W12 | not exercised |  |
| G1 | held | 10,686 cases in the records. t:gateway-image |
| G2 | **broke** | Known bugs only: 1301 (a later answer gains a beneficiary), and 1303 with a copy on another database. No status, id or amount changed. 117,003 cases in the records. Alarms: an answer's details changed, and none were said to be lost (r1) x26; an answer's details changed, and none were said to be lost (r2) x2; an answer's details changed, and none were said to be lost (r3) x2; a final declined without cause (r5) x2 |
| G3 | held | 42,700 cases in the records |
| G4 | held | 2,087 cases in the records |
| G5 | in part | No false answer beside liars. Two of 251 orders beside a faulty node took 5.3 and 5.4 s, at a load of 78 to 120. The half second is not confirmed. 9,825 cases in the records. t:gateway-liar. Alarms: an order beside one faulty node: over 5 s (r6) x2. Left out: a slow node's cost was judged by 5 s |
| G6 | held | 25,893 cases in the records |
| G7 | held | Its alarms are the false `declined` of known bug 1303, with a copy on another database. 18,436 cases in the records. t:gateway-takings. Alarms: a final declined without cause (r5) x2 |
| G8 | held | 4,200 cases in the records |
| G9 | in part | Keys got `try_later` in stalls. But under several faults and on starved cores, replies took up to the client's limit of 25 s, where the known issues advise 15 s. With one fault at a time (r6), first replies took at most 7.9 s. 64,453 cases in the records. t:gateway-stall. Alarms: a reply took over 21 s (r1) x19; any first reply to /v1/payments: over 15 s (r1) x3; a reply took over 21 s (r2) x4; a reply took over 21 s (r3) x6; a reply took over 21 s (r4) x1; a reply took over 21 s (r5) x11 |
| G10 | held | 73 cases in the records |
| G11 | not exercised |  |
| G12 | in part | It held with one database. In r5, with two, two of three rivals both got one number. Not staged alone. 220 cases in the records. Alarms: not exactly one rival got a number (r5) x1 |
| G13 | not exercised |  |
| G14 | held | 180 cases in the records. t:gateway-receipt |
| G15 | not exercised |  |
| G16 | in part | 36 cases in the records. Left out: no theft was staged |
| G17 | in part | In a calm, orders took at most 2.3 s in r6, and up to 12 s in r1, which was overloaded. Not at the promised rates. 404 cases in the records. Alarms: an order in a calm: over 5 s (r1) x19; an order beside one faulty node: over 5 s (r6) x2. Left out: only the waits, at some 50 orders a second |
| G18 | not exercised |  |
| A1 | held | 98,277 cases in the records. t:gateway-image |
| A2 | in part | No key was decided twice in r5 or the trial. But see G12, H2 and known bug 1303. t:gateway-copy |
| A3 | in part | Details came back from the spare copy. With a copy on another database, details that were sent again brought known bug 1303. 89,978 cases in the records. t:gateway-erasure |
| A4 | in part | Known bug 1301. Lost details came back unchanged otherwise. 35,452 cases in the records. t:partner-recall. Alarms: an answer's details changed, and none were said to be lost (r1) x26; an answer's details changed, and none were said to be lost (r2) x2; an answer's details changed, and none were said to be lost (r3) x2 |
| A5 | in part | Not met, and not refuted, on starved cores: a new order was paid 5.7 to 11.4 s after a promotion. The bound adds the time to post lost ledgers, which I did not measure. 4 cases in the records. Alarms: a new order after a promotion: over 7 s (r5) x1; a new order after a promotion: over 7 s (r6) x1. Left out: judged by a new order of the load, with 2 s of slack |
| A6 | in part | 1 cases in the records. Left out: judged by a new order of the load, with 2 s of slack |
| A7 | in part | 2 cases in the records. Left out: the message was not judged |
| A8 | in part | 1 cases in the records. Left out: `rebuild` only where no ledger was given up |
| A9 | in part | 6 cases in the records. t:gateway-records. Left out: no payment was tried with the old seed |
| A10 | held | n:transfers |
| A11 | in part | t:gateway-wind-up. Left out: no expulsion |
| A12 | in part | t:gateway-wind-up. Left out: the command was not killed |
| P1 | held | 2,102 cases in the records |
| P2 | held | t:gateway-approval |
| P3 | held | 630 cases in the records |
| P4 | held | 70 cases in the records |
| P5 | held | 63 cases in the records |
| P6 | held | 24 cases in the records |
| P7 | in part | Rows failed only by known bug 1303 (r5). Only lack of money was tried as a cause of pauses. 1,997 cases in the records. Alarms: a row failed without cause (r5) x11. Left out: only lack of money |
| P8 | in part | Rows failed only by known bug 1303 (r5). Not timed. 1,949 cases in the records. Alarms: a row failed without cause (r5) x11. Left out: not timed |
| P9 | held | 3 cases in the records |
| P10 | in part | 24 cases in the records. Left out: only names |
| M1 | held | 167 cases in the records |
| M2 | held | 4,953 cases in the records |
| M3 | held | 804 cases in the records. t:gateway-stale-refund |
| M4 | held | 113 cases in the records |
| M5 | held | 1,336 cases in the records |
| M6 | held | 1,261 cases in the records |
| M7 | not exercised |  |
| M8 | not exercised |  |
| M9 | held | 90 cases in the records |
| M10 | held | 3,235 cases in the records |
| T1 | held | 318 cases in the records. t:gateway-treasury |
| T2 | held | 82 cases in the records |
| T3 | held | 18 cases in the records |
| T4 | held | 18 cases in the records |
| T5 | not exercised |  |
| T6 | in part | t:gateway-treasury. Left out: no refused payment |
| T7 | in part | 153 cases in the records. Left out: only each order's last status |
| T8 | held | 28 cases in the records |
| D1 | held | 4,335 cases in the records |
| D2 | in part | Keys stayed free, and no money stayed set aside. For the time see G9. 4,512 cases in the records. Alarms: any first reply to /v1/remittances: over 15 s (r1) x58; any first reply to /v1/remittances: over 15 s (r2) x6; any first reply to /v1/remittances: over 15 s (r3) x17; any first reply to /v1/remittances: over 15 s (r4) x22; any first reply to /v1/remittances: over 15 s (r5) x22 |
| D3 | not exercised |  |
| D4 | held | 440 cases in the records. t:partner-sender |
| D5 | held | t:gateway-price |
| D6 | not exercised |  |
| D7 | held | 104 cases in the records. t:gateway-payee-token |
| D8 | held | 40 cases in the records. t:gateway-payee-token |
| D9 | not exercised |  |
| D10 | in part | t:partner-payee t:gateway-access. Left out: logs were not searched |
| D11 | in part | t:partner-payee. Left out: no required detail |
| D12 | held | 67 cases in the records. t:gateway-access |
| D13 | held | 522 cases in the records. t:gateway-reload |
| D14 | in part | 67 cases in the records. t:gateway-reload. Left out: no TLS |
| D15 | not exercised |  |
| H1 | held | 23,954 cases in the records |
| H2 | in part | Ids and amounts never changed. A copy on another database sends `proposal.kind: unknown`, as documented for a lost request. 78,187 cases in the records. Alarms: one id for two bodies of review.screening (r5) x6; one id for two bodies of review.held (r5) x4; one id for two bodies of review.allowed (r5) x5 |
| H3 | in part | 66,173 cases in the records. Left out: not checked against the schema |
| H4 | not exercised |  |
| H5 | not exercised |  |
| H6 | in part | 46 cases in the records. t:gateway-audit. Left out: only by id |
| H7 | not exercised |  |
| C1 | held | 10,505 cases in the records |
| C2 | held | 53,627 cases in the records |
| C3 | held | Both alarms are of one order, which known bug 1303 declined after it was allowed. 195 cases in the records. Alarms: a verdict was not kept (r5) x1; an allowed payment was not made by itself (r5) x1 |
| C4 | held | 252 cases in the records |
| C5 | held | 365 cases in the records |
| C6 | in part | 77 cases in the records. Left out: no token's limit, and no midnight |
| C7 | held | The alarm is that of C3. 112 cases in the records. Alarms: a verdict was not kept (r5) x1 |
| C8 | not exercised |  |
| C9 | held | 15,094 cases in the records. t:gateway-audit |
| C10 | **broke** | Find 1502. 9,642 cases in the records. t:gateway-erasure. Alarms: b:1502; an erased name is in the database (r6) x2; an erased detail is in payments (r6) x2; an erased name is in a reply (r6) x2; an erased name is in a webhook (r6) x1 |
| C11 | held | 225 cases in the records |
| C12 | held | 3,087 cases in the records |
| C13 | in part | 39 cases in the records. t:gateway-records. Left out: not checked against the schema |
| C14 | in part | 57 cases in the records. Left out: no difference was planted |
| C15 | not exercised |  |
| C16 | not exercised |  |
| U1 | not exercised |  |
| U2 | not exercised |  |
| U3 | not exercised |  |
| U4 | not exercised |  |
| U5 | not exercised |  |
| U6 | not exercised |  |
| U7 | not exercised |  |
| U8 | not exercised |  |

## promises.md, the older list

| Id | Verdict | By the rows above |
| --- | --- | --- |
| S1 | held | S1 |
| S2 | held | S2 |
| S3 | held | S3 |
| S4 | held | S4 |
| S5 | held | S5 |
| S6 | held | S12 |
| S7 | held | S13 |
| S8 | held | S15, S16 |
| S9 | held | S17 |
| S10 | held | S6, S7 |
| S11 | held | S9 |
| S12 | in part | S11, S34 |
| S13 | held | S10, S11 |
| S14 | held | S12 |
| S15 | held | S8 |
| S16 | held | S33, S18 |
| S17 | **broke** | W9 |
| S18 | in part | S23, S24 |
| S19 | in part | S25, S26 |
| S20 | in part | S30, S32 |
| S21 | not exercised | S31, O16 |
| S22 | in part | S28, S29 |
| S23 | in part | O1, O3, O4, O12 |
| S24 | in part | S5, L4 |
| S25 | held | O34 |
| S26 | in part | S30, S17 |
| S27 | held | S19 |
| L1 | in part | L1, L2 |
| L2 | in part | L1, L8 |
| L3 | in part | L1, L6 |
| L4 | in part | L3, L6 |
| L5 | in part | L4 |
| L6 | in part | L4 |
| L7 | not exercised | L18 |
| L8 | held | S22 |
| L9 | not exercised | L18 |
| L10 | in part | L19, O17 |
| L11 | held | L11 |
| L12 | in part | L13 |
| L13 | in part | S21, O15 |
| L14 | in part | L26, O25 |
| L15 | held | L21 |
| L16 | held | L7 |
| L17 | not exercised | O23 |
| L18 | in part | O32, L24 |
| L19 | held | L3 |
| L20 | held | L5 |
| L21 | in part | L4, L11 |
| L22 | held | O31 |
| W1 | not exercised | W1 |
| W2 | held | W2 |
| W3 | held | S21, S27 |
| W4 | in part | W10, W11 |
| G1 | held | G1 |
| G2 | held | G4 |
| G3 | in part | G5 |
| G4 | held | D1, D4 |
| G5 | in part | H1, H2, H6 |
| G6 | held | G1, G3 |
| G7 | in part | G6, G7, C13, C14 |
| G8 | held | A1 |
| G9 | in part | G9 |
| G10 | in part | D10, D12 |
| G11 | in part | C1, C2, C5, C6, C7 |
| G12 | held | C3, C4 |
| G13 | held | M3 |
| G14 | held | C9 |
| G15 | in part | A9, C11, C12 |
| G16 | not exercised | D3, G11 |
| A1 | held | A1 |
| A2 | held | S36, A10 |
| A3 | held | G6 |
| A4 | in part | G15, D10 |
| A5 | **broke** | C10 |
| A6 | held | G7 |

## Totals

{'held': 91, 'in part': 62, 'not exercised': 61, 'broke': 3}

Faults in the records: database-backup-running 3, database-backup-sqlite 3, database-backup-stopped 2, database-cut 3, database-dump-running 6, database-empty-running 2, database-empty-sqlite 1, database-empty-stopped 1, database-failover 6, database-image 2, database-kill 4, database-pause 2, database-psql 1, database-read-only 2, database-sessions 2, database-sqlite-restore 3, database-vacuum 2, gateway-crash-loop 1, gateway-cut-nodes 8, gateway-cut-partners 4, gateway-kill 8, gateway-kill-all 2, gateway-pause 5, gateway-term 4, long-gateway-kill 1, long-gateway-pause 1, long-stall-kill 1, node-backup 2, node-crash-loop 4, node-cut 6, node-kill 6, node-lies 3, node-links 3, node-pause 3, node-term 2, operator-rebuild 1, operator-rotate 3, stall-blackout 1, stall-kill 11, stall-pause 4, stall-split 3

Other sources that failed: n:receipts m:receipts m:progress m:archives b:1501 b:1502

Alarms about the runs themselves: none

## Times

- r1: A6: a twin's new order beside a dead or frozen twin: 1 cases, p50 1.12, p99 1.12, longest 1.12 s, bound 7 s
- r1: D2: any first reply to /v1/remittances: 882 cases, p50 4.57, p99 19.50, longest 23.68 s, bound 15 s
- r1: G17: an order in a calm: 65 cases, p50 4.07, p99 12.28, longest 12.28 s, bound 5 s
- r1: G17 G5: an order beside one faulty node: 8 cases, p50 1.56, p99 2.52, longest 2.52 s, bound 5 s
- r1: G9: any first reply to /v1/payments: 1128 cases, p50 2.83, p99 12.54, longest 16.10 s, bound 15 s
- r1: L1: a wallet's payment in a calm: 243 cases, p50 0.14, p99 0.30, longest 0.52 s, bound 5 s
- r1: L1 L8: a wallet's payment beside one faulty node: 300 cases, p50 0.16, p99 0.59, longest 0.79 s, bound 5 s
- r1: L6 L22: a ledger after a stall: 3 cases, p50 1.54, p99 1.54, longest 1.54 s, bound 8 s
- r2: D2: any first reply to /v1/remittances: 446 cases, p50 3.70, p99 16.26, longest 24.17 s, bound 15 s
- r2: G17: an order in a calm: 8 cases, p50 0.64, p99 1.63, longest 1.63 s, bound 5 s
- r2: G17 G5: an order beside one faulty node: 1 cases, p50 0.30, p99 0.30, longest 0.30 s, bound 5 s
- r2: G9: any first reply to /v1/payments: 733 cases, p50 2.20, p99 10.61, longest 12.43 s, bound 15 s
- r2: L1: a wallet's payment in a calm: 283 cases, p50 0.12, p99 0.24, longest 0.29 s, bound 5 s
- r2: L1 L8: a wallet's payment beside one faulty node: 54 cases, p50 0.13, p99 0.34, longest 0.34 s, bound 5 s
- r2: uptime's load was 56 to 69; the recorder was at most 0.13 s late
- r3: A5: a new order after a promotion: 1 cases, p50 5.69, p99 5.69, longest 5.69 s, bound 7 s
- r3: D2: any first reply to /v1/remittances: 597 cases, p50 3.56, p99 17.32, longest 21.95 s, bound 15 s
- r3: G17: an order in a calm: 4 cases, p50 0.49, p99 1.33, longest 1.33 s, bound 5 s
- r3: G9: any first reply to /v1/payments: 926 cases, p50 2.14, p99 12.06, longest 12.46 s, bound 15 s
- r3: L1: a wallet's payment in a calm: 372 cases, p50 0.12, p99 0.29, longest 0.31 s, bound 5 s
- r3: L1 L8: a wallet's payment beside one faulty node: 86 cases, p50 0.12, p99 0.36, longest 0.36 s, bound 5 s
- r3: uptime's load was 44 to 75; the recorder was at most 0.19 s late
- r4: D2: any first reply to /v1/remittances: 576 cases, p50 6.62, p99 19.10, longest 23.52 s, bound 15 s
- r4: G17: an order in a calm: 2 cases, p50 0.79, p99 0.79, longest 0.79 s, bound 5 s
- r4: G9: any first reply to /v1/payments: 806 cases, p50 3.18, p99 11.60, longest 12.82 s, bound 15 s
- r4: L1: a wallet's payment in a calm: 28 cases, p50 0.11, p99 0.23, longest 0.23 s, bound 5 s
- r4: L1 L8: a wallet's payment beside one faulty node: 77 cases, p50 0.11, p99 0.45, longest 0.45 s, bound 5 s
- r4: L6 L22: a ledger after a stall: 4 cases, p50 1.50, p99 1.53, longest 1.53 s, bound 8 s
- r4: uptime's load was 37 to 67; the recorder was at most 0.27 s late
- r5: A5: a new order after a promotion: 1 cases, p50 11.39, p99 11.39, longest 11.39 s, bound 7 s
- r5: D2: any first reply to /v1/remittances: 440 cases, p50 6.94, p99 20.43, longest 25.80 s, bound 15 s
- r5: G17: an order in a calm: 19 cases, p50 2.03, p99 4.79, longest 4.79 s, bound 5 s
- r5: G9: any first reply to /v1/payments: 725 cases, p50 3.70, p99 12.21, longest 13.43 s, bound 15 s
- r5: L1: a wallet's payment in a calm: 52 cases, p50 0.14, p99 0.32, longest 0.32 s, bound 5 s
- r5: L1 L8: a wallet's payment beside one faulty node: 73 cases, p50 0.15, p99 0.33, longest 0.33 s, bound 5 s
- r5: L6 L22: a ledger after a stall: 6 cases, p50 1.43, p99 1.55, longest 1.55 s, bound 8 s
- r5: uptime's load was 33 to 60; the recorder was at most 0.31 s late
- r6: A5: a new order after a promotion: 2 cases, p50 7.40, p99 7.40, longest 7.40 s, bound 7 s
- r6: D2: any first reply to /v1/remittances: 310 cases, p50 1.64, p99 5.39, longest 7.88 s, bound 15 s
- r6: G17: an order in a calm: 46 cases, p50 0.76, p99 2.31, longest 2.31 s, bound 5 s
- r6: G17 G5: an order beside one faulty node: 251 cases, p50 1.03, p99 5.00, longest 5.39 s, bound 5 s
- r6: G9: any first reply to /v1/payments: 508 cases, p50 0.71, p99 2.69, longest 4.92 s, bound 15 s
- r6: L1: a wallet's payment in a calm: 179 cases, p50 0.10, p99 0.23, longest 0.26 s, bound 5 s
- r6: L1 L8: a wallet's payment beside one faulty node: 71 cases, p50 0.09, p99 0.18, longest 0.18 s, bound 5 s
- r6: L6 L22: a ledger after a stall: 2 cases, p50 0.05, p99 0.05, longest 0.05 s, bound 8 s
- r6: uptime's load was 78 to 120; the recorder was at most 0.05 s late
