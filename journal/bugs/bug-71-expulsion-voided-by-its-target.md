# Bug 71: a firm could void its own expulsion by signing it

**How it showed.** A liar saw its expulsion in the sponsor's batch, swapped two honest signatures for its own, and sent that copy with a new admin key.
If its copy came first, the motion lapsed when the new key took effect, and its serial was used up. It won in 16 of 40 runs.

**The cause.** The first copy of an edit fixed its signers for good.

**The fix.** A new notice, `MoreApprovals`, carries another copy of a motion. If that copy is authorized by itself, its signers are added, and a motion that
has lapsed is pending again. A node keeps a submitted motion until the ledger has all its signers, and
reports it as pending meanwhile.

| Instead | Why not |
| --- | --- |
| Let a second `Edit` notice add signers | Old ledgers may hold such copies, and would no longer replay |
| Only add signers to a pending motion | The liar can have its new key endorsed beforehand, so that it takes effect in the very ledger that takes its copy |
| Do not count the admins of the firms to be expelled | It covers no other motion, and changes what old ledgers did |

**The second fix.** At first that worked only within the motion's first ten minutes, so a firm that got hold of the file could play the trick early. The state did not say why a
motion had lapsed, and to revive any motion later would let a refused one lie in wait. Now a motion that loses its signers gets its expiry as `lapses_ms`, and
one that comes back has ten minutes at most from then. One whose time ran out stays lapsed. That is a change to the state, so it is made only for a motion that
gives its [precedent](bug-74-old-signatures-come-back.md), which none in old history does. The signers fix the form, and the opponent cannot change it.

The command had two holes of its own. `trellis trust propose` sent nothing if a ledger already had the motion, whoever had sent it and with whichever signatures. And a node refuses
a file that bears the opponent's retired key. The command now sends its signatures, without those that have lost their say.

An attack on the fix found that `--unproved-serial` always drafted in the old form, and so left the early trick open on an upgraded network. It now does that only through a node of 0.1.0.
The test with real processes was seen to fail when the command sends no signatures.

**Its limits.** A motion in the old form, which only 0.1.0 needs, keeps the old rule. A signer that a refused motion needs can, by replacing its key within the ten minutes, keep that motion
open to other signatures until it expires. No ledger can tell that from the early trick. Such a motion still needs a quorum's signatures and the safety check, and its sponsor's next edit ends it.

Neither limit breaks a promise. The signers choose the form, and the command drafts the old one only through a node of 0.1.0, which cannot link with an upgraded network, and only with `--unproved-serial`. A file from before the upgrade is drafted anew, as the
changelog says. And a motion that is kept open can take effect only once, with the keys that it needs, before the expiry that they signed, and if it is safe then. Whoever holds a signed file can already wait as long before sending it.

**The tests.** `a_firm_cannot_void_its_own_expulsion_by_signing_it` in the simulator, `no_signer_can_void_a_vote` in the ledger's tests,
`tests/wallets/a_motion_outlasts_its_opponent.test.js` with real processes, and the vectors' `more_approvals` and `precedents`, which the outside check replays.

**The cost.** A new kind of notice, which version 0.1.0 cannot decode. Honest nodes send it only when two copies of a motion differ in their signers, but a liar
can at any time, so nodes, gateways and auditors must all be upgraded. All old history replays.
