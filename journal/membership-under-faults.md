# Membership changes under faults

Rotating a key, admitting a firm and expelling one had been tested only on a healthy network. The simulator could not do them, since
its machines are those of the genesis. A scenario now founds its spare machines with the rest, takes their keys out of the map, and
brings them back in later. The oracles count a machine whose key is out as one that nobody relies on.

`members_change_under_faults` tries each of the three edits at five moments around the ledger that changes the map, under five
faults: power lost everywhere, a partition, a crash, an old disk and an empty one. The key that leaves is cut off at the first
close. Afterwards every member must serve, vote, confirm a payment, and hold seals that prove the change to every firm.

No promise of safety was broken. After the fixes, the same 75 cases also passed with 24 other seeds each, over links of up to
5, 20, 60 and 150 ms.

## What was wrong

All three are about the seals on the ledger that changes the map. Any other ledger is proved by a later one's seals. This one is not.

| Found by | What | Now |
| --- | --- | --- |
| The outside check, and these cases | Seals are sent once. A node that missed them never asked again. If all missed them, and enough of the sealers later left, nobody could ever catch up across that ledger: the simulator's latecomer stayed behind for good | For 256 ledgers, also after a restart, a node asks each validator whose seal it lacks, once a second |
| Reading | A node refused the seals of keys that had been retired, so it could not complete an old receipt or change, though its peers held them | It takes the seals of that ledger's own map |
| A scenario that expelled one of five who each need all five, and then reading the links' code | A leaving key's links were closed in the turn that closed the ledger, which is before its seal leaves. With one liar that withholds its own, four of five are short for ever | The link stays for five seconds |

## What else was weighed

By argument alone.

- **Endorse no edit until the last change is proved on disk.** That would be a guarantee, and not only a long effort. But after a restart
  it needs the map before that change, which takes a reading of all headers; and one seal that never comes would stop all edits.
- **Gather in the API's thread,** which has the old maps. The simulator does not run it.

## A wrong guess

We expected a loss of power everywhere, right after the change, to lose the seals for good. It does not: a node that starts sends
its seal on its tip again. Those have to be lost as well.

## Still weak

- A key that is switched off at the first close uses up one firm of the liveness margin for that ledger. Among five that need four,
  a lost disk at that moment stalls the network until its operator overrides the amnesia. So those cases run on five of seven alone.
- After a restart a node no longer knows the map before the change, and asks only today's validators. It gathers retired keys'
  seals when a client asks.
- The drawn runs still make none of these three edits.
