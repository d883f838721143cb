# A verdict on each promise, at c4a70cc3

An independent check of clients' requests against the promises. No campaign lost confirmed money, paid a key twice, changed a final answer or forked.
It found seven bugs, 1001 to 1007. The worst, 1003, pays the wrong person, and was staged after reading the code.

**The campaigns.** Eight ran six nodes and three firms' gateways, with twins on PostgreSQL and one firm on SQLite. They recorded 45,433 requests and 16,884 webhooks under 101 faults:
kills, pauses, cuts, stalls, a lying validator, garbled replies, hung disks, lost archives, reloads, new seeds, a silent screening service, rebuilds, restores (also table by table under running gateways), and an upgrade from 0.2.0.
Clients made payments, remittances, refunds, holds, payouts and treasury orders, and these met reviews, blocks, limits, freezes and erasures.
Each campaign ended by rebuilding all books from empty databases, and the whole network from its archives. The checker caught all 18 faults that were planted in a record.

**What stayed open.** Before and after that rebuild, no payout, review, treasury order, hold, request or webhook may be open. That made 10,357 checks.
Seven reviews were open without a cause (1002). One payout stood still until its request was sent again (1001).

**Beside them** ran staged cases, an upgrade from 5c0b2fb9, five scenarios of an earlier outside test, and the scripts of some earlier bugs.

How to read the table:

- "Held" means that no check failed. Often that is one plain case, and one check may count for several promises. "Not exercised" is no pass.
- The machine was short of processor time, so nothing here speaks for speed at scale. In five campaigns some replies took over 21 s (G9). Only those in a stall were traced (1007).
- Two more runs are left out, and were repeated with their seeds. In one, six clients gave up after 90 s, while their work was still moving, and left a redemption undecided. They now wait 150 s, and PostgreSQL no longer syncs.
  In the other, the test's own `DROP SCHEMA` deadlocked with the gateways again and again. It now drops the database.
- Two rules of the checker were corrected. A verdict counts even if its reply was lost. A review whose request was lost may lack its `kind` and `firm` in a repeated webhook.

- held: 159
- held in part: 32
- not exercised: 14
- **broke**: 12

| Id | Verdict | Evidence | Known issues that were not tried |
| --- | --- | --- | --- |
| S1 | held | 59,682 checks |  |
| S2 | held in part | 1,795 checks; staged: power_cuts (kills, and no real power cut) |  |
| S3 | held | 59,448 checks; scripts of 625 |  |
| S4 | held | 17,342 checks |  |
| S5 | held | 2,545 checks |  |
| S6 | held | 2,310 checks |  |
| S7 | held | 515 checks |  |
| S8 | held | 46 checks |  |
| S9 | held | 456 checks |  |
| S10 | held | 14,389 checks |  |
| S11 | held | 23,387 checks | 337 |
| S12 | held | 44,989 checks |  |
| S13 | held | 3,943 checks |  |
| S14 | held | 221 checks |  |
| S15 | held | 4,452 checks |  |
| S16 | held | 85 checks |  |
| S17 | held | 1,795 checks |  |
| S18 | held in part | 48 checks; staged: power_cuts; scripts of 624 (kills, and no real power cut) | 160 |
| S19 | held | 49 checks |  |
| S20 | held in part | staged: rollback (a disk's image, without memory) |  |
| S21 | held in part | 6 checks (one liar, three kinds of lie) |  |
| S22 | held | 59,448 checks |  |
| S23 | held | 1 check |  |
| S24 | held in part | staged: edits (not a change of the charter) |  |
| S25 | held | staged: edits | 821 |
| S26 | held | 1 check |  |
| S27 | not exercised |  | 38 177 |
| S28 | held in part | staged: restart (with margins of 0) |  |
| S29 | held in part | staged: restart (nodes only) | 726 732 |
| S30 | held | staged: clocks_of_a_few |  |
| S31 | held | staged: fork | 545 |
| S32 | held | staged: rot_while_stopped |  |
| S33 | held | 48 checks |  |
| S34 | held | 2 checks |  |
| S35 | not exercised |  |  |
| S36 | held | 14,330 checks |  |
| S37 | held | staged: accounts; scripts of 338 |  |
| L1 | held in part | 148 checks (five validators, tens of payments a second) | 148 |
| L2 | not exercised |  |  |
| L3 | held | 8 checks | 634 199 |
| L4 | held | 2,090 checks | 629 634 176 |
| L5 | held | 8 checks |  |
| L6 | **broke**: 636 | 2,090 checks | 633 |
| L7 | held | 146 checks |  |
| L8 | held in part | staged: leaders (a dead leader, on loopback) | 162 |
| L9 | not exercised |  |  |
| L10 | held in part | staged: leaders (a flood of valid appends only) |  |
| L11 | held | 146 checks | 83 |
| L12 | held | staged: relays | 111 |
| L13 | held in part | staged: slow_and_overloaded (one burst over one firm's ceiling) | 147 |
| L14 | not exercised |  | 147 |
| L15 | held | staged: leaders |  |
| L16 | held | staged: slow_and_overloaded | 146 |
| L17 | held | 4 checks |  |
| L18 | held in part | staged: leaders (1,300 small ledgers) | 629 |
| L19 | held | 1 check | 729 |
| L20 | held in part | staged: thin_watcher_light (a watcher only) | 47 |
| L21 | held | staged: rules |  |
| L22 | held | 1 check |  |
| L23 | held in part | staged: clocks_of_a_few (not a whole quorum's leap) |  |
| L24 | not exercised |  |  |
| L25 | not exercised |  |  |
| L26 | held | 1 check |  |
| O1 | held | 34 checks; scripts of 324 | 626 727 738 |
| O2 | held | 44 checks; scripts of 324 | 738 |
| O3 | held | scripts of 625 |  |
| O4 | held in part | scripts of 324 (one old script) |  |
| O5 | held | scripts of 325 |  |
| O6 | held | 2 checks |  |
| O7 | not exercised |  |  |
| O8 | held in part | scripts of 543 (one old script) |  |
| O9 | held | staged: fork |  |
| O10 | held | 49 checks | 726 |
| O11 | held | 56 checks |  |
| O12 | held | 49 checks | 626 |
| O13 | held | 1 check; staged: leaders |  |
| O14 | held | staged: rot_while_stopped | 635 |
| O15 | held in part | staged: shortages (a few seconds without descriptors) |  |
| O16 | held | staged: half_restart |  |
| O17 | held | staged: half_restart |  |
| O18 | held | staged: half_restart |  |
| O19 | held | staged: restart |  |
| O20 | held | staged: restart; scripts of 627 |  |
| O21 | held | staged: half_restart |  |
| O22 | held | 8 checks |  |
| O23 | held | 8 checks | 89 |
| O24 | held | 1 check; staged: rules |  |
| O25 | held | 2 checks |  |
| O26 | held | 1 check |  |
| O27 | held in part | staged: edits (one lie, about a key) |  |
| O28 | **broke**: 636 |  | 637 |
| O29 | held in part | staged: rules (not `--seize`) |  |
| O30 | held | 1 check | 58 |
| O31 | held | staged: rules |  |
| O32 | held in part | staged: rules (loopback only) |  |
| O33 | held in part | staged: rules; scripts of 624 (not streams) | 422 |
| O34 | held | 51 checks |  |
| O35 | held | 2 checks | 733 |
| O36 | **broke**: 1004 | 20 checks; staged: shortages |  |
| O37 | not exercised |  |  |
| O38 | held in part | staged: shortages (a wrapped key, on SoftHSM) |  |
| W1 | held | 1 check |  |
| W2 | not exercised |  | 842 |
| W3 | held | staged: sdk |  |
| W4 | held | 1 check; scripts of 322 |  |
| W5 | held | 1 check | 140 |
| W6 | held | 1 check |  |
| W7 | held in part | staged: sdk (the SDK only) |  |
| W8 | held in part | staged: sdk; scripts of 532 (the SDK only) |  |
| W9 | held in part | scripts of 533 (one old script) | 844 823 |
| W10 | held in part | scripts of 613 (one old script) |  |
| W11 | not exercised |  |  |
| W12 | **broke**: 1005 | scripts of 320, 613 | 720 |
| G1 | held | 3,337 checks; staged: failover; scripts of 301, 302, 330 | 330 |
| G2 | held | 36,016 checks; scripts of 301, 304, 330, 803 | 330 |
| G3 | held | 13,584 checks |  |
| G4 | held | 1,284 checks; scripts of 327, 328 |  |
| G5 | held | 3,037 checks | 534 |
| G6 | held | 10,103 checks |  |
| G7 | held | 5,763 checks |  |
| G8 | held | 2,495 checks | 537 |
| G9 | **broke**: 1007; a reply took over 21 s | 22,400 checks |  |
| G10 | held | 10 checks |  |
| G11 | held | 1 check |  |
| G12 | held | 9 checks | 548 |
| G13 | held | 1 check | 548 |
| G14 | held | 240 checks |  |
| G15 | held | 24 checks; scripts of 410 |  |
| G16 | held | 48 checks |  |
| G17 | not exercised |  |  |
| G18 | held | 2 checks | 737 876 |
| A1 | **broke**: 1001 | 35,596 checks; staged: failover; scripts of 301, 303, 304 |  |
| A2 | held in part | scripts of 510 (the copy's reads are not judged) |  |
| A3 | **broke**: 1003 | 21,788 checks |  |
| A4 | held | 9,340 checks; scripts of 741 | 419 |
| A5 | held | staged: failover |  |
| A6 | held | 2 checks |  |
| A7 | held | 1 check |  |
| A8 | held | 2 checks; scripts of 331, 505, 604, 605 | 850 |
| A9 | held | 2 checks |  |
| A10 | not exercised |  |  |
| A11 | held in part | scripts of 410 (one old script) |  |
| A12 | held | scripts of 602, 706 |  |
| P1 | held | 1,056 checks |  |
| P2 | held | 11 checks |  |
| P3 | **broke**: 1001 | 1,553 checks | 725 |
| P4 | held | 113 checks; scripts of 331 |  |
| P5 | held | 44 checks |  |
| P6 | held | 1 check |  |
| P7 | held | 1,063 checks |  |
| P8 | held | 1,036 checks |  |
| P9 | **broke**: 1001 | 8 checks; scripts of 609 | 623 |
| P10 | held | 1 check |  |
| M1 | held | 66 checks |  |
| M2 | held | 1,251 checks |  |
| M3 | held | 310 checks |  |
| M4 | held | 33 checks |  |
| M5 | held | 724 checks |  |
| M6 | held | 1,386 checks |  |
| M7 | held | 32 checks |  |
| M8 | held | 3 checks |  |
| M9 | held | 1 check |  |
| M10 | held | 1,278 checks; scripts of 508 |  |
| T1 | held | 507 checks |  |
| T2 | held | 130 checks |  |
| T3 | held | 24 checks |  |
| T4 | held | 24 checks | 335 |
| T5 | held | 1 check |  |
| T6 | **broke**: 1006 | 490 checks |  |
| T7 | held | 244 checks |  |
| T8 | held | 8 checks |  |
| D1 | held | 1,377 checks; scripts of 310 |  |
| D2 | held | 1,238 checks |  |
| D3 | not exercised |  |  |
| D4 | held | 89 checks |  |
| D5 | held | 11 checks |  |
| D6 | held in part | 1 check (one desk) |  |
| D7 | held | 11 checks |  |
| D8 | held | 14 checks |  |
| D9 | held in part | scripts of 418 (one old script) |  |
| D10 | held | 1 check |  |
| D11 | held | 11 checks |  |
| D12 | held | 18 checks |  |
| D13 | held | 40 checks; scripts of 405 |  |
| D14 | held | 9 checks |  |
| D15 | held | 2 checks | 724 |
| H1 | held | 8,817 checks; scripts of 328 |  |
| H2 | held | 32,122 checks; scripts of 507, 513 |  |
| H3 | held | 25,145 checks |  |
| H4 | held | 149 checks |  |
| H5 | **broke**: good events wait behind a bad one, a known issue | 2 checks |  |
| H6 | held | 240 checks | 723 |
| H7 | held | 1 check |  |
| C1 | held | 3,558 checks; scripts of 315 |  |
| C2 | held | 3,598 checks; scripts of 417 |  |
| C3 | **broke**: 1002 | 9,327 checks; scripts of 303, 309, 513, 715 | 309 |
| C4 | held | 232 checks |  |
| C5 | held | 18 checks; scripts of 313, 515 |  |
| C6 | held | 95 checks; scripts of 315, 801 |  |
| C7 | held | 63 checks |  |
| C8 | held | 1 check |  |
| C9 | held in part | 26 checks; scripts of 504, 802 (the chain's check only) | 802 |
| C10 | held | 459 checks; scripts of 404, 411, 802, 804 | 802 901 902 |
| C11 | held | 80 checks; scripts of 314 |  |
| C12 | held | 1,112 checks; scripts of 741 | 419 |
| C13 | held | 144 checks |  |
| C14 | held | 50 checks; scripts of 507 |  |
| C15 | held | 951 checks |  |
| C16 | held | scripts of 305, 306, 307, 308, 412, 413, 514, 515, 516 |  |
| U1 | held | 664 checks; scripts of 327, 328, 508 |  |
| U2 | held | 248 checks |  |
| U3 | held | 2 checks; scripts of 327 |  |
| U4 | held | 217 checks |  |
| U5 | held in part | scripts of 507 (from 5c0b2fb9, one old script) |  |
| U6 | held | scripts of 330 | 330 |
| U7 | held | 483 checks |  |
| U8 | held | 368 checks |  |
