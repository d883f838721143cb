# The rollback margin (bugs 5 and 143)

**The problem.** A validator whose whole machine is put back may vote twice in one slot, and nothing on it shows that. On four firms that need
three, one such machine and one liar fork the ledger. Bug 5 had stayed open on the argument that no protocol can notice this. That argument is
sound, but it needs two quorums that share only `safety_margin + 1` firms. So it is a fault of the map, and the network already judges its maps.

Bug 143 had the same cause, a margin that was spent in silence: `safety_margin` was 0 if a charter left it out, and the advice to override amnesia did not name its price.

**The choice.** The charter has a `rollback_margin`, by default 1. The search for a split runs with both margins together. No rule of voting changes.

| Option | What it misses | What it costs after a blackout |
| --- | --- | --- |
| **Room in the map** | More restored firms than the margin | Nothing. One liar takes five firms that need four, in place of four that need three |
| Votes after any start count only with a spare firm | Snapshots with memory | Three of four wait for the fourth, even after one reboot |
| Every start waits for peers to vouch for it | A forgotten vote that is still in flight | The same wait |
| A firm's other validators keep the mark | A firm that is restored whole, or has one validator | A round trip for each vote |
| A counter in a TPM | Virtual TPMs, which are restored too | Nothing, but TPMs are too slow to count each write |

Only the first was built. The others were argued.

**A wrong guess: that the search for a split is enough.** It writes the double voters off, as it should liars. But a restored firm is honest, and
has told its clients of ledgers. Let every firm need `a`, and `a` need only itself and `b`. No two honest groups can be split, since each has `a`
or is `a`. Yet `a` can close a ledger with a lying `b`, be put back, and close another. So a second check refuses any quorum set that the double
voters satisfy by themselves, with its own firm among them. It is the second control of `proof/rollback.py`. The check for a capture keeps to
`safety_margin`, since a restore signs no edit.

**The encoding.** Stored geneses and rulebooks must keep their hashes.

| Option | Why not |
| --- | --- |
| A field at the end, from protocol 2 on | Old ledgers may hold a motion for protocol 2 in the old form, which would no longer decode |
| Spare bits of `max_open_slots` | A charter that was ill formed in an old ledger could become well formed, and replay otherwise |
| **The upper half of `liveness_margin`,** whose `u32` becomes two `u16` | Chosen. Every old value decodes and encodes to the same bytes, and applying a ledger reads neither half, so it needs no new protocol |

JSON leaves the margin out if it is 0, so that older clients still read the charter of a network that has none. A missing margin therefore means 0 in
JSON and 1 in a founder's TOML, and the two have separate readers. `Charter::default()` keeps all margins at 0, for tests.

**Restarts.** `trellis recover plan` proposes quorum sets for both margins, and warns if the survivors are too few. It does not refuse then, or
a network that is down to two firms could never restart.

**The tests.** `one_liar_and_one_old_machine_do_not_fork_the_ledger` takes the smallest map that the safety check allows, so without the margin it gets four
firms, and forks. Its old form is now the control for a margin of 0. See also `maps_leave_room_for_a_restore`.

**An attempt to break it,** by reading, found no way round the margin. A genesis, every edit of the map and every motion that raises either margin go through one check. Applying a ledger reads neither half of the
old field, and a devnet that 0.1.0 founded started and went on under this version. The rules that still count `safety_margin` alone ask whether a signer tells the truth, which a restored firm does.

Two gaps are left. The verdict `Proved` of a restart counts a restored firm as a liar, which its guide now says. On a flat map with a margin of 1 that costs nothing, since enough survivors always share one more firm with an
old quorum than the proof needs. And the simulator's drawn runs never draw a rollback margin, so only scenarios and unit tests try it.
