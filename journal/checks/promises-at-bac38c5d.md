# Recorded fault runs at bac38c5d

An independent tester repeated the earlier recorded runs with fresh seeds, and judged them with the same checker. No faults were planted to prove that checker.
The verdicts are model-labelled.

**Runs.** Five were judged, each with 60 to 130 s of load on six nodes and three firms' gateways. Four had screening, one a liar and faults that outlast a payment, and one images of machines. They shared four cores, at a machine load of 13 to 346.

**Requests.** 55,761 recorded, with 5,131 orders, 2,623 wallet payments and 18,834 webhook events. **Faults.** 70 of 31 kinds: kills, pauses, cuts, stalls, lies, restores, emptied disks, a rebuild and new seeds. At each run's end, all books were emptied and rebuilt.

**No money was lost or paid twice, and no final status, id or amount changed.** Ids are those of the lists for nodes and gateways.

**Broke**
- G9, D2 (time only): **new bug 1660**, a wider form of 704. A remittance with exchange waits for its partner and then anew for a ledger, so `try_later` comes after 18 s. The known issues then said 13 s, and advised a timeout of 15. Staged, it showed in 3 of 4 tries, and in neither of 2 controls.
- In the records, 108 first replies to remittances took over 15 s, up to 26 s, and 5 to payments, up to 18 s, beside a locked or frozen database. Not all were traced, and 1660 may not explain them all. The run with spaced single faults had no alarm: at most 7.3 s.
- G2, A4: known bug 1301. Eight remittances' later answers gained `ivms101.beneficiary`. Of the four that were traced, two followed a kill of the sender, and two came while a restore of its database began. The known issue then named neither trigger.

**Other alarms**
- H2, once: after an image lost a request, its event came again with `proposal.kind: unknown`, as documented for lost details. G17, once: an order in a calm took 5.08 s on busy cores, so it is neither confirmed nor refuted.
- A sixth run, with images, is void and not counted: the harness started one gateway twice. The judged run with images had that mended.

**Held, as far as the records test them:** S1-19, S22, S33, S36; L1, L3-6, L8, L19, L22; O12, O13, O34, O36; G1, G3-8, G10, G12, G14, G16; A1, A3, A6-9; P1, P3-8, P10; M1-6, M9, M10; T1-4, T7, T8; D1, D4, D7, D8, D12-14; H1-3, H6; C1-7, C9-14. Times were judged with slack and at low rates.

**Not exercised:** S20, S21, S23-32, S34, S35, S37; L2, L7, L9-18, L20, L21, L23-26; O1-11, O14-33, O35, O37, O38; W1-12; G11, G13, G15, G18; A2, A5, A10-12; P2, P9; M7, M8; T5, T6; D3, D5, D6, D9-11, D15; H4, H5, H7; C8, C15, C16; U1-8.
No run had a copy on another database (bug 1303), and none drew a failover. The scripts of bugs 1501 and 1502 were not run; no erased name showed after 37 erasures.
