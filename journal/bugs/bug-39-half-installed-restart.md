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

**A second fix: locks on a value that carries no restart.** A survivor could give its word falsely, or desert, after the others were locked by a certificate of the survivors alone. The firms that came back could not take that
certificate, and so never found the value justified, although nothing in it needed their consent. Now a node also votes for its leader's value if those who have voted for it in this round *convince* it: they block it, and are of more firms than the
margin. One of them is honest, and so the value is justified. It must still hold the body, and find it valid. `proof/no_wedge.py` has the step, with a control.
That alone was not enough: the returning firms did not even reach the survivors' round, since a request counts toward no round up to that of its lock. So a waiting node now also skips to the round that a convincing set has requested, if one of them has such a lock.
The model has always allowed any request at any time.

**A third fix: too few survivors to convince anybody.** With three survivors left of six, beside the four firms that return, 8 seeds of 20 still stalled. We had thought that it would take more trust in the margin to mend that. It takes none.

- *The value.* A node also votes for it if its voters in this round make a quorum with those whose requests report no lock that bars it. Had another value been committed, an honest member of that quorum would be locked on that one,
  and could have done neither. `no_wedge.py` has the step, with two controls.
- *The round.* A waiting node now certifies a quorum's requests even if some report a later lock, which peers have always taken. It so goes through the rounds up to the survivors' lock, one timeout at a time. Skipping there at once
  would let one liar run the rounds away.
- *Survivors that have accepted.* One that held the survivors' commit certificate stopped voting, and the returning firms could take neither that nor the word of so few. While a restart is under way, a commit certificate no longer ends a node's
  part in the rounds, and its journal keeps the certificate behind its lock. A node that may sign only because it holds a commit certificate ([bug 102](bug-102-a-ledger-closed-on-a-certificate-alone.md)) still signs nothing but its acceptance.

`survivors_that_are_locked_on_a_plain_value_halt_nobody_though_few_are_left` has lost its mark, and `nor_do_a_few_that_have_accepted_a_plain_value_on_the_survivors_certificate` failed before the last of these. They cost a survivor a request or two in a slot whose acceptances are slow. No format changed.

Two cases of a plain value stayed open then, and the fourth fix below mends them. In the first, a returning firm that is needed is itself locked on another value, from before the halt, and too few survivors are left to convince it.
It cannot tell whether its own value was committed. `nor_do_a_few_whose_lock_is_later_than_one_of_the_firms_that_return` failed.

In the second, the few have *closed* the ledger, and so vote no more in its slot. Their own seals convince nobody, but they pass on the acceptances of those who have gone, and `nor_do_a_few_that_have_closed_a_plain_ledger` passed at 20 seeds.
Those acceptances were only in memory, since a journal keeps just each peer's newest statement, and not at once. If the few are started again, the network stays halted: `…_and_then_started_again` failed at each of six seeds.

**An attack on the third fix** found that second case, and no fork. The fuzzer of one slot passed 1,800,000 fresh schedules, of which 255,000 had a restart.

- The leave counts what the proof's step does. An unchecked statement has come from its signer's own link, a request for a later round binds its signer in the earlier ones too, and the proof's quorums include the survivors.
- A certificate that is made despite locks is one that a liar could always have put together. It needs a quorum's requests, so a liar brings on no round that honest nodes have not asked for, and its lock is too high to justify a value.
- A node that goes on voting beside a commit certificate either holds the certificate behind its lock, or leaves the rounds, also after a crash.
- `only_accept` is set only when a slot is begun anew, so we staged a survivor that finds amnesia while it is voting and has an override from a later slot. It signed nothing more, since a new loss makes that override stale.
  By reading, the setting is not lifted either. A survivor that began by only accepting stays out of that slot's rounds, as every holder of a commit certificate did before.

**A fourth fix: the two plain cases, and the file that is taken out.** Both tests have lost their marks.

- *The older lock.* A node takes a prepare certificate that is no quorum's to it as its signers' word, if they convince it. One of them is honest, so no other value was committed before that round, and older locks do not bar the value.
  A lock from that very round still does, since a lying leader can have two values voted for in one round. `no_wedge.py` has the step, with a control for each condition.
- *The acceptances.* While a restart is under way, a node that closes a slot adds its acceptances to the certificates of its vote in the journal, and hears them again at a start. We had expected a new format, and none was needed.
  The survivors' commit certificate, which is in the log already, would not do: to a firm without the file it may be six votes of the seven that were needed, and a later round could then decide otherwise.
- *The file.* A node that has voted for a proposal with a restart refuses to start without that restart, and says what to do. The plan was to copy the restart into the journal and go on with it. Then a node would act on a restart that its
  operator had taken out, for as long as it ran, and a lying leader could bring that about before all the survivors had the file. The refusal keeps the operator's consent and changes no format, but the node is down until the file is back.
  A node whose vote a later round has replaced by one for a plain value starts as before. `a_survivor_that_has_voted_for_a_restart_does_not_start_without_it` has the case.

**What is left,** as [a stated limit](../../docs/safety.md#restarting-a-halted-network). The survivors are locked on a value that *carries* the restart, and one of them deserts. No rule can mend this in general, if these three things are to hold:

1. Survivors that all follow a restart come to close a ledger that enacts it, while the other firms are away.
2. No two honest nodes close different ledgers in a slot, however slow a link is.
3. No node votes for a restart, or applies one, without its operator's consent.

Take a run in which, by 1, survivor D is the first to close such a ledger, in slot n. Stop it just before that. Hold back all that D sends from then on, and let the lost firms return without the file. In one continuation D closes the ledger and then crashes.
In another it deserts without closing it. All the others see the same in both. By 2 they may close no other ledger n, and by 3 the firms that returned may not close this one. So they close none. Nothing here depends on rounds or locks,
so it holds for any rules. The other survivors cannot always go on alone either, since a plan may name no more of them than it takes to meet every old quorum in an honest node.

These ways around it were looked at, by reasoning alone:

| Idea | Why it does not help |
| --- | --- |
| Keep the values free of the restart until the survivors have closed a ledger together. | It would turn our test green, since that deserts in the first slots. But some slot must carry the restart, and D deserts in that one. |
| Show the returning firms the survivors' certificate, as a reason to vote for the restart. | That gives up 3. Firms that can only halt the network today could then expel the rest. |
| Let the returning firms close the ledger, but treat the restart in it as void. | Then D, which has enacted it, runs slot n + 1 under another map, and it is a fork one ledger later. |
| Let an old quorum overrule a lock of the survivors, as long as none of them has accepted. | The argument does not forbid this, and our test stops at that stage. But D may hold a commit certificate, and show it later. Two values would then have one, and honest nodes could accept different values, and be stuck for good. Readers of commit certificates also count on there being one. And a liar would just desert one message later. |

A second reader checked the argument, and found that it holds. So our test stops one step short of what the argument rules out, but to pass it in earnest would cost the promise of `no_wedge.py`. The way out is that the survivor returns with the file, or that the firms which came back
install it, as `docs/operating/restart.md` says. Locks that version 0.1.0 has already taken on a restart also stay.

**The tests.** `ledgers_close_once_every_firm_is_back_though_some_have_installed_a_restart`, `tests/operating/a-quorum-goes-on-beside-an-unfinished-restart.test.js`,
and `halted_networks_restart::unfinished_ones_halt_nobody`. There, `a_survivor_that_gives_its_word_and_locks_the_others_on_a_plain_value_halts_nobody` failed before the second fix, and `a_survivor_that_votes_and_then_deserts_halts_nobody` is expected to fail.

**The cost.** Two new kinds of message, sent only while a restart is installed, so all its survivors must run this version. A restart begins one round
trip later, and the turns of a firm that is linked but will not vote now cost a round each until it is in force.

**An attempt to break the fourth fix,** by reading alone, found nothing. A certificate that is no quorum's lifts a lock only if its signatures hold and its signers convince the node, which
their plain votes already could. Kept acceptances are verified before they are passed on. One liar cannot make a node refuse to start, since it cannot make it vote for or accept a restart.
