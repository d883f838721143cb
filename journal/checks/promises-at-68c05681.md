# A verdict on each promise, at 68c05681

This is from the report of an independent check of clients' requests against the promises. The verdicts are model-labelled, and its scripts are not in this repository.
Of 217 promises, 88 held, 48 held in part, 6 broke and 75 were not exercised.

- **Records r1 to r9** have 121,651 requests, 11,400 orders, 13,613 wallet payments, and 181 faults of 46 kinds. r2 is calm, r3 has a copy on another database, r5 and r9 a liar, r6 images of machines, r7 wrong clocks, and r8 crosses midnight.
- **The checker** is [an earlier check's](promises-at-303143b2.md), extended. It noticed all 8 errors that were planted, which do not cover the new checks.
- **The project's own checks** held with new seeds: the nodes', the gateways', ten trials and six scenarios. The others did not run.
- Two networks shared four cores, which r1 to r4 saturated. So no bound of time is confirmed or refuted. Raw alarms stay in the rows, also where the tester overruled them.

**Notes on alarms**
1. In r3 my back end stopped sending lost details to the copy, so 102 requests and payouts still waited when the books were first read, and went on later. Judged by the later books, no entry, balance or key differs. Four trades were still in motion then, and two sums were still set aside.
2. In r6 my `psql -1` restore deadlocked with the running gateways about 95 times in a row, and its retries kept that database locked. One redemption was therefore still open, and its 28.70 is the whole difference.
3. Slips in my new stories, mended after r4: a hold that rightly got `over_limit`, and pending remittances that left the list unpaid. Five list walks crashed in r2 and r4.

## The verdicts

Sources: `n:` node check, `m:` its mishaps, `g:` gateway check, `t:` trial, `s:` scenario, `b:` a bug's script.

| Id | Verdict | Evidence |
| --- | --- | --- |
| S1 | held | 178,365 cases in the records. n:agreement |
| S2 | held | 9,666 cases in the records. n:durability n:on-disk |
| S3 | held | 175,968 cases in the records. n:ledgers |
| S4 | held | 53,532 cases in the records. n:single-spend |
| S5 | held | 18,703 cases in the records. n:final-answers |
| S6 | held | 15,481 cases in the records. n:final-answers n:reasons |
| S7 | held | 5,815 cases in the records. n:retries |
| S8 | held | 373 cases in the records. n:bad-bytes |
| S9 | held | 5,090 cases in the records. n:try-later n:reasons |
| S10 | held | 40,999 cases in the records. n:rules |
| S11 | held | 75,270 cases in the records. n:rules n:spans |
| S12 | held | 149,642 cases in the records. n:streams n:headers |
| S13 | held | 27,634 cases in the records. n:order |
| S14 | in part | 2,400 cases in the records. Left out: no machine was put back with its memory |
| S15 | held | 33,333 cases in the records. n:order n:reads |
| S16 | held | 723 cases in the records. n:paging |
| S17 | held | 9,666 cases in the records. n:stall |
| S18 | held | 68 cases in the records. n:evidence |
| S19 | held | 56 cases in the records |
| S20 | not exercised |  |
| S21 | held | n:evidence s:liars |
| S22 | held | 175,968 cases in the records. n:ledgers |
| S23 | in part | n:trust-edits. Left out: no unsafe genesis |
| S24 | not exercised |  |
| S25 | not exercised |  |
| S26 | held | n:motions |
| S27 | held | n:trust-edits |
| S28 | not exercised |  |
| S29 | in part | t:half-restart. Left out: only nodes met a restart |
| S30 | not exercised |  |
| S31 | not exercised |  |
| S32 | held | s:rot_while_running |
| S33 | held | 54 cases in the records. n:evidence |
| S34 | not exercised |  |
| S35 | held | n:appends |
| S36 | held | 40,274 cases in the records. n:transfers |
| S37 | held | n:appends |
| L1 | in part | 4,886 cases in the records. Left out: low rates on six nodes, not 6,000 a second on 130 |
| L2 | not exercised |  |
| L3 | held | 35 cases in the records. n:progress |
| L4 | held | The alarms are gateways' requests, and not nodes': notes 1 and 2. 13,745 cases in the records. n:progress n:kept. Alarms: stuck (r3) x102; stuck (r6) x30 |
| L5 | held | 35 cases in the records |
| L6 | in part | 13,627 cases in the records. s:blackouts. Left out: the stated exception (bugs 46, 633) was avoided |
| L7 | held | n:cut-off |
| L8 | in part | 2,938 cases in the records. Left out: judged by 5 s, and not by 0.6 s |
| L9 | not exercised |  |
| L10 | not exercised |  |
| L11 | held | n:cut-off s:cut_off |
| L12 | in part | s:relays_over_dead_links. Left out: judged by 5 s |
| L13 | in part | n:try-later. Left out: only the node check's short rush |
| L14 | in part | n:retries. Left out: new payments were not timed against a backlog |
| L15 | in part | s:liars. Left out: low rates |
| L16 | not exercised |  |
| L17 | not exercised |  |
| L18 | not exercised |  |
| L19 | held | s:firm_loses_disks |
| L20 | not exercised |  |
| L21 | held | n:rest |
| L22 | in part | 14 cases in the records. Left out: timed only by the next ledger |
| L23 | not exercised |  |
| L24 | not exercised |  |
| L25 | not exercised |  |
| L26 | in part | n:trust-edits. Left out: not counted in ledgers |
| O1 | not exercised |  |
| O2 | not exercised |  |
| O3 | not exercised |  |
| O4 | not exercised |  |
| O5 | not exercised |  |
| O6 | not exercised |  |
| O7 | not exercised |  |
| O8 | not exercised |  |
| O9 | not exercised |  |
| O10 | not exercised |  |
| O11 | not exercised |  |
| O12 | in part | 54 cases in the records. Left out: the named fault was not judged |
| O13 | not exercised |  |
| O14 | held | s:rot_while_running |
| O15 | not exercised |  |
| O16 | not exercised |  |
| O17 | held | t:restart-advice |
| O18 | not exercised |  |
| O19 | in part | t:restart-advice. Left out: no unproved plan |
| O20 | not exercised |  |
| O21 | held | t:half-restart |
| O22 | not exercised |  |
| O23 | not exercised |  |
| O24 | in part | n:motions. Left out: no late upgrade |
| O25 | held | n:members n:motions |
| O26 | in part | n:motions. Left out: `trust check` was not judged |
| O27 | not exercised |  |
| O28 | not exercised |  |
| O29 | not exercised |  |
| O30 | not exercised |  |
| O31 | held | n:members n:seeds |
| O32 | not exercised |  |
| O33 | not exercised |  |
| O34 | held | 633 cases in the records. n:submissions n:replies |
| O35 | not exercised |  |
| O36 | in part | 9 cases in the records. Left out: only SIGTERM, and no systemd |
| O37 | not exercised |  |
| O38 | not exercised |  |
| W1 | not exercised |  |
| W2 | not exercised |  |
| W3 | not exercised |  |
| W4 | not exercised |  |
| W5 | not exercised |  |
| W6 | not exercised |  |
| W7 | not exercised |  |
| W8 | not exercised |  |
| W9 | held | n:receipts |
| W10 | not exercised |  |
| W11 | not exercised |  |
| W12 | not exercised |  |
| G1 | held | Note 1. 11,357 cases in the records. g:once t:gateway-image. Alarms: the books do not pay a key as it was answered (r3) x26; an entry is missing (r3) x94 |
| G2 | in part | No status, id or amount changed. Known bug 1301 showed: `ivms101.beneficiary` came later (13 remittances of r1 and r4 traced to a silent partner; r3's and r6's not traced). The other alarms are note 3 and bug 1303. 114,834 cases in the records. g:same-answer. Alarms: an answer's details changed, and none were said to be lost (r1) x24; a final over_limit without cause (r2) x2; an answer's details changed, and none were said to be lost (r3) x2; a final declined without cause (r3) x1; an answer's details changed, and none were said to be lost (r4) x2; a final over_limit without cause (r4) x7; an answer's details changed, and none were said to be lost (r6) x14 |
| G3 | held | 43,045 cases in the records |
| G4 | held | Note 1. 4,213 cases in the records. g:books. Alarms: an entry is missing (r3) x94 |
| G5 | in part | One wait of 5.6 s on busy cores. No answer lacked its ledger. 8,547 cases in the records. g:true-answer t:gateway-liar. Alarms: an order beside one faulty node: over 5 s (r7) x1. Left out: a slow node's cost was judged by 5 s |
| G6 | held | Note 1. 27,186 cases in the records. g:adds-up. Alarms: the balances are not the account's (r3) x3 |
| G7 | held | Note 3, and bug 1303. 17,784 cases in the records. t:gateway-takings. Alarms: a final over_limit without cause (r2) x2; a final declined without cause (r3) x1; a final over_limit without cause (r4) x7 |
| G8 | held | 4,044 cases in the records. g:twins |
| G9 | **broke** | Time only, known bugs 704 and 1660: replies took over 21 s, on saturated cores and under several faults. Not each was traced. Nothing was decided in a stall. 61,417 cases in the records. t:gateway-stall. Alarms: a reply took over 21 s (r1) x99; any first reply to /v1/payments: over 15 s (r1) x16; a reply took over 21 s (r3) x49; any first reply to /v1/payments: over 15 s (r3) x3; a reply took over 21 s (r4) x3; a reply took over 21 s (r5) x3; a reply took over 21 s (r6) x79; any first reply to /v1/payments: over 15 s (r6) x9 |
| G10 | held | 51 cases in the records |
| G11 | in part | 10 cases in the records. Left out: only 400 refusals of one payer |
| G12 | **broke** | **New bug 1701**: a number had two owners, staged with a late twin, and once in r3 with a copy on another database. 187 cases in the records. Alarms: not exactly one rival got a number (r3) x1 |
| G13 | not exercised |  |
| G14 | held | 300 cases in the records |
| G15 | in part | 20,579 cases in the records. g:privacy. Left out: ledgers' JSON was searched for names; `gateway records` was not |
| G16 | in part | 54 cases in the records. Left out: no theft was staged |
| G17 | not exercised | My cores were saturated and the rates were tiny, so the waits neither confirm nor refute it. 580 cases in the records. Alarms: an order in a calm: over 5 s (r1) x7; an order in a calm: over 5 s (r2) x152; an order in a calm: over 5 s (r3) x5; an order in a calm: over 5 s (r4) x1; an order beside one faulty node: over 5 s (r7) x1. Left out: only the waits, at some 50 orders a second |
| G18 | not exercised |  |
| A1 | held | Notes 1 and 2. 102,423 cases in the records. g:restore t:gateway-image. Alarms: stuck (r3) x102; empty books come back with other payments (r3) x2886; empty books come back with other history (r3) x2760; empty books come back with other balances (r3) x88; empty books come back with other incoming (r3) x418; empty books come back with other refusals (r3) x595; empty books come back with other payouts (r3) x3; empty books come back with other rows (r3) x24; stuck (r6) x30 |
| A2 | in part | No key had two outcomes and nobody was overdrawn (r3, gateway check). But see new bugs 1701 to 1703, which a copy shows. t:gateway-copy |
| A3 | **broke** | **New bug 1701**: money to a number went to its former holder. The r3 alarms are note 1. 105,750 cases in the records. Alarms: empty books come back with other payments (r3) x2886; empty books come back with other history (r3) x2760; empty books come back with other balances (r3) x88; empty books come back with other incoming (r3) x418; empty books come back with other refusals (r3) x595; empty books come back with other payouts (r3) x3; empty books come back with other rows (r3) x24 |
| A4 | in part | Known bug 1301, as under G2. 32,242 cases in the records. Alarms: an answer's details changed, and none were said to be lost (r1) x24; an answer's details changed, and none were said to be lost (r3) x2; an answer's details changed, and none were said to be lost (r4) x2; an answer's details changed, and none were said to be lost (r6) x14 |
| A5 | in part | 4 cases in the records. Left out: judged by a new order of the load, with 2 s of slack |
| A6 | in part | 1 cases in the records. Left out: judged by a new order of the load, with 2 s of slack |
| A7 | in part | 2 cases in the records. Left out: the message was not judged |
| A8 | not exercised |  |
| A9 | in part | 7 cases in the records. Left out: no payment was tried with the old seed |
| A10 | held | n:transfers |
| A11 | not exercised |  |
| A12 | not exercised |  |
| P1 | held | Note 1. 1,517 cases in the records. g:payouts. Alarms: an entry is missing (r3) x94 |
| P2 | held | The two refusals in r3 differ only in their message, at a copy that lacks the text. 33 cases in the records. Alarms: a payout's refusal was not final (r3) x1 |
| P3 | held | 737 cases in the records |
| P4 | held | 70 cases in the records |
| P5 | held | 45 cases in the records |
| P6 | held | 17 cases in the records |
| P7 | in part | 1,505 cases in the records. Left out: only lack of money |
| P8 | in part | 1,473 cases in the records. Left out: not timed |
| P9 | held | 2 cases in the records |
| P10 | in part | 15 cases in the records. Left out: only names |
| M1 | held | 238 cases in the records. g:requests |
| M2 | in part | No hold was captured twice or overspent. **New bug 1703**: a copy says `not_found` to a capture. 4,031 cases in the records. g:holds |
| M3 | held | 660 cases in the records. g:one-refund g:part-refunds t:gateway-stale-refund |
| M4 | held | 89 cases in the records |
| M5 | held | 1,623 cases in the records |
| M6 | held | 1,901 cases in the records |
| M7 | in part | 237 cases in the records. Left out: no freeze or screening of a capture |
| M8 | held | 117 cases in the records |
| M9 | held | 68 cases in the records |
| M10 | held | Notes 1 and 3. 4,226 cases in the records. Alarms: a listed item is gone (r2) x3; a refusal is not listed once (r3) x4; a wrong `refunded` (r3) x1; a listed item is gone (r4) x1 |
| T1 | held | Note 2. 314 cases in the records. t:gateway-treasury. Alarms: orders and money differ (r6) x2 |
| T2 | held | 46 cases in the records |
| T3 | held | Note 2. 27 cases in the records. Alarms: orders and money differ (r6) x2 |
| T4 | held | Note 2. 27 cases in the records. Alarms: orders and money differ (r6) x2 |
| T5 | held | 17 cases in the records |
| T6 | in part | t:gateway-treasury. Left out: no refused payment |
| T7 | in part | 129 cases in the records. Left out: only each order's last status |
| T8 | held | 33 cases in the records |
| D1 | held | Note 1. 3,667 cases in the records. g:whole g:trades. Alarms: an entry is missing (r3) x94 |
| D2 | **broke** | Time only, as G9: first replies took up to 25 s. No money stayed set aside, and no key was used up. 4,991 cases in the records. Alarms: any first reply to /v1/remittances: over 15 s (r1) x97; any first reply to /v1/remittances: over 15 s (r2) x7; any first reply to /v1/remittances: over 15 s (r3) x66; any first reply to /v1/remittances: over 15 s (r4) x12; any first reply to /v1/remittances: over 15 s (r5) x24; any first reply to /v1/remittances: over 15 s (r6) x24; any first reply to /v1/remittances: over 15 s (r7) x9 |
| D3 | not exercised |  |
| D4 | held | 625 cases in the records |
| D5 | **broke** | **New bug 1702**, staged. It held in the records, also with twins' clocks 2 s wrong (r7). 1,148 cases in the records |
| D6 | not exercised |  |
| D7 | held | 124 cases in the records |
| D8 | held | 124 cases in the records |
| D9 | not exercised |  |
| D10 | in part | 9,294 cases in the records. Left out: logs were not searched |
| D11 | in part | 316 cases in the records. Left out: no required detail |
| D12 | held | 41 cases in the records |
| D13 | held | 245 cases in the records. t:gateway-reload |
| D14 | in part | 41 cases in the records. t:gateway-reload. Left out: no TLS |
| D15 | not exercised |  |
| H1 | held | 24,831 cases in the records. g:webhooks |
| H2 | in part | Ids and amounts never differed. At a copy that lacks the request, `proposal.kind` is `unknown`, as documented. 76,272 cases in the records. Alarms: one id for two bodies of review.refused (r3) x1; one id for two bodies of review.screening (r3) x2; one id for two bodies of review.held (r3) x2; one id for two bodies of review.allowed (r3) x2 |
| H3 | in part | Note 1. 64,979 cases in the records. Alarms: payment.confirmed is not in the books (r3) x60; remittance.received is not in the books (r3) x37; refund.received is not in the books (r3) x1; payment.expired is not in the books (r3) x21. Left out: not checked against the schema |
| H4 | in part | 618 cases in the records. g:webhooks. Left out: refused calls came again; their pauses were not timed |
| H5 | not exercised |  |
| H6 | in part | 71 cases in the records. Left out: only by id |
| H7 | in part | g:webhooks. Left out: repeats were not counted |
| C1 | held | 8,796 cases in the records. g:screening |
| C2 | held | 59,050 cases in the records |
| C3 | **broke** | **New bug 1704**, staged, and known bug 1303 (r3): an allowed remittance is falsely declined. No verdict was reversed. 176 cases in the records. Alarms: a verdict was not kept (r3) x1; an allowed payment was not made by itself (r3) x1 |
| C4 | held | 325 cases in the records |
| C5 | held | 377 cases in the records. g:blocks |
| C6 | in part | 72 cases in the records. g:limits. Left out: no token's limit. One midnight was crossed (r8) |
| C7 | held | The alarm is bug 1303's decline, and not an approval. 92 cases in the records. Alarms: a verdict was not kept (r3) x1 |
| C8 | in part | 45 cases in the records. Left out: only refunds at a fair price |
| C9 | held | 16,898 cases in the records |
| C10 | held | 5,941 cases in the records |
| C11 | held | 165 cases in the records |
| C12 | held | 2,556 cases in the records |
| C13 | in part | 37 cases in the records. Left out: not checked against the schema |
| C14 | in part | 67 cases in the records. Left out: no difference was planted |
| C15 | in part | g:adds-up. Left out: not from an archive |
| C16 | not exercised |  |
| U1 | not exercised |  |
| U2 | not exercised |  |
| U3 | not exercised |  |
| U4 | not exercised |  |
| U5 | not exercised |  |
| U6 | not exercised |  |
| U7 | not exercised |  |
| U8 | not exercised |  |
