# Bug 92: it took fewer retired keys to mislead a reader that holds an old map

**Mended.** The first fix of [bug 38](bug-38-a-withheld-seal.md) caused it.

**How it showed.** Among four firms that each need three, whoever had two of an old map's keys, and had seen that map's votes, could lead a reader that still held that map to a false one.
In 0.1.0 that took three keys. The same two keys could have given a gateway or a replaying node false ledgers.

**The cause.** A reader took a header on the seals of all that two quorums share, together with commit certificates. Those were votes on values, and no signature of a third firm
covered the header. So a reader could not tell a forgery from a true change whose seal one liar had withheld.

**The fix.** The only signature that a liar cannot withhold is its vote, so the vote must cover the header. A value may now name an *outcome*:

- If its ledger changes the map, that is the ledger's own header, less the value. The leader and every voter apply the proposal to a copy of their state first
  (`replica/src/availability/outcomes.rs`). That needs the ledger before, so a slot that may change the map opens only once it is the first (`View::last_slot_to_open`).
- Otherwise a leader of the first round names the header one window before, which every voter has applied.

An honest validator prepares no new value that names a wrong header, or that changes the map without naming one. So one commit certificate proves a header as a quorum's seals would.
No map, ledger or receipt is taken on fewer than a quorum's signatures any more. Only the serials from which `trellis trust` drafts an edit still are, as [bug 72](bug-72-serials-used-up-in-the-ledger.md) explains. The ledger's rules are as they were, and old values keep their bytes.

| Option | |
| --- | --- |
| Ask for the edit with its admin's signature | Not built. An admin signs edits that are refused or withdrawn too. And it ties down only the map, while a gateway also takes the payments before the change on that header. |
| Ask for a quorum's endorsements of the edit | Not built. They cannot be withheld, but an endorsed edit need not be enacted, and again the header is left free. |
| The votes of the slot after the change, whose value names the new map | Not built. The liar can stop before it. |
| An outcome in changes alone | Built first, and not enough. With the old rule gone, an emptied node stayed behind for as long as the liar sealed nothing, and `clients_and_empty_disks_get_past_…` failed. |
| **An outcome in changes, and an earlier header in other values** | Chosen. |

**The tests.** `retired_keys_that_are_no_quorum_lead_no_reader_to_a_false_map` was expected to fail, and now passes. The vectors `missing_seals` hold the SDK and the outside check to the rule,
with forgeries of the map, of the history and of the payments. `no_leader_gets_a_value_agreed_that_names_the_wrong_outcome` has a liar lead changes with a false outcome or none, with a window of 12 and of 1. It fails if voters leave their check out.
`proof/readers.py` now assumes only that each quorum has one key that is never in the wrong hands.

**The cost.** A value is 32 bytes longer, and its leader signs twice. While an edit of the map is pending or could be revived by more approvals, or a restart of the present map is installed, one slot fewer is open. The slot of a change
waits for the one before it and for its payments' checks, and each voter applies it twice. None of this was measured. A checker must read the new form of a value. Readers of 0.1.0 still take seals as they did.
Beside a needed liar that withholds its seals, a validator with a new key stays a window behind, and so votes only after 12 more ledgers. On an idle network that takes a minute or more.

**Two halts that it caused** are mended as [bug 108](bug-108-an-edit-that-came-and-went.md) and [bug 109](bug-109-a-decided-proposal-pushed-out.md).

**A hole: a restart that named no header.** If the last slot of the window was decided before a halt, a lying survivor could hurry the restart into the first. It then took effect under that old value,
and the liar could have withheld the only other proof. A node whose log has a proposal for a slot that is held back now neither lists a restart nor votes for a new value that carries one, until that slot has opened again.
A quorum that prepared the old value shares an honest node with the survivors of a proved restart, so one such node is enough. `the_value_of_a_restart_names_its_header_however_early_it_comes` failed before.
Such a restart comes one ledger later, or up to a window later if an edit is scheduled. If few survivors have that proposal, the rounds of the other leaders may fail meanwhile.

**What has no such proof.** A change that 0.1.0 agreed, or whose value was already locked at the upgrade, names no outcome. Nor need an unproved restart. It needs a quorum's seals, as it did in 0.1.0.

**A second attack** found one more victim of [bug 109](bug-109-a-decided-proposal-pushed-out.md), and no fork. In 500 simulated restarts with pending edits, snapshots, liars and faults, every change of the map named its header, and the survivors went on.
About one in seventy needed a second plan, as the guide foresees. Five real nodes of 0.1.0 were killed among payments and edits and then upgraded, 19 times. Each time they confirmed a payment and an edit, and passed an audit.
