# Bug 71: a firm could void its own expulsion by signing it

**How it showed.** A liar saw its expulsion in the sponsor's batch, swapped two honest signatures for its own, and sent that copy with a new admin key.
If its copy came first, the motion lapsed when the new key took effect, and its serial was used up. It won in 16 of 40 runs.

**The cause.** The first copy of an edit fixed its signers for good.

**The fix.** A new notice, `MoreApprovals`, carries another copy of a motion. If that copy is authorized by itself, its signers are added, and a motion that
has lapsed is pending again, though never past its first ten minutes. A node keeps a submitted motion until the ledger has all its signers, and
reports it as pending meanwhile.

| Instead | Why not |
| --- | --- |
| Let a second `Edit` notice add signers | Old ledgers may hold such copies, and would no longer replay |
| Only add signers to a pending motion | The liar can have its new key endorsed beforehand, so that it takes effect in the very ledger that takes its copy |
| Do not count the admins of the firms to be expelled | It covers no other motion, and changes what old ledgers did |

**What is left.** A firm that gets hold of the file before it is sent, with enough signatures to complete a quorum by its own, can play the trick early. If
no honest copy is sent within ten minutes, the motion must be signed again. So do not pass an expulsion to the firm that it expels.
`a_motion_that_its_target_sent_early_and_voided_can_still_be_sent` is expected to fail. The state does not say why a motion lapsed, and to revive any motion later would let a refused one lie in wait.

**The tests.** `a_firm_cannot_void_its_own_expulsion_by_signing_it` in the simulator, `no_signer_can_void_a_vote` in the ledger's tests, and the vectors'
`more_approvals`, which the outside check replays.

**The cost.** A new kind of notice, which version 0.1.0 cannot decode. Honest nodes send it only when two copies of a motion differ in their signers, but a liar
can at any time, so nodes, gateways and auditors must all be upgraded. All old history replays.
