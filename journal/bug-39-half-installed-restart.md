# Bug 39: a half-installed restart halted the network with every firm up

**How it showed.** Ten firms each need seven, and four are lost. Four or five of the six survivors have installed a restart when the lost firms come
back. No ledger closes again, even if the file is taken out. With seven firms on real processes, one node with the file was enough.

**The cause.** A node acted on the file at once, in four ways that nodes without it could not follow. It made certificates of the survivors' votes,
also of those that lacked the plan, and so took locks that the others could never justify, or left the rounds. It drew leaders from the survivors
alone. It needed every survivor to externalize. And it put the restart into its lane, which made its proposals unusable to the others.

**The fix.**

- A *roll call* (`governance/roll_call.rs`). A node makes and takes the survivors' certificates, and offers the restart, only while it holds the signed
  word of most validators of every survivor. A word is dropped when its node links anew, since it may have lost the file. It is kept when its node
  crashes, and peers relay it for nodes that are not heard directly, so that locks which rest on that node's votes can still be used.
- The survivors are *one more* quorum, and no longer the only one. Leaders are drawn as before, and only the turns of absent validators go to
  survivors. So an old quorum goes on beside a survivor whose word was false, or that crashed after giving it.
- `Slot::reconfigure` changes quorums and leaders in place. Beginning the slot anew would restart its timers, and a survivor could then stop them
  from ever running out, by dropping its link again and again.

No vote depends on the roll call for its safety: `proof/restart.py` already let a node use either kind of quorum at any time. `proof/roll_call.py` has the new rule.

**What is left.** If all the survivors have the file, and one votes until the others are locked and then deserts or takes the file out, the firms that
lack the file cannot go on with them. No rule can mend that in general. The others cannot tell a deserter from an honest node that has closed the slot
and crashed, so they may only ever decide that value. It may carry the restart, for which no node may vote without its operator's consent. The way out
is that the survivor returns with the file, or that the firms which came back install it, as `docs/operating/restart.md` says.
A survivor that lacks the file, gives its word falsely, and votes on by the old quorums can leave the same locks; a trial of that halted at some seeds.
Locks that version 0.1.0 has already taken also stay.

**The tests.** `ledgers_close_once_every_firm_is_back_though_some_have_installed_a_restart`, `tests/operating/a-quorum-goes-on-beside-an-unfinished-restart.test.js`,
and `halted_networks_restart::unfinished_ones_halt_nobody`. There, `a_survivor_that_votes_and_then_deserts_halts_nobody` is expected to fail.

**The cost.** Two new kinds of message, sent only while a restart is installed, so all its survivors must run this version. A restart begins one round
trip later, and the turns of a firm that is linked but will not vote now cost a round each until it is in force.
