# Bug 78: needed validators left each other's rounds

**How it showed.** Where every live validator was needed, and one had short timeouts or some began to lag, ledgers took 7 to 30 s.

**The cause.** A step that had proved too short doubled only within its slot. The next slot began with the old step, and the median latency, whose
samples count for three steps at most, took many slots to catch up.

**The fix.** When a slot is decided in its third round or later, the time that its last round took is a floor under the latency for nine slots. Every
node sees about the same last round, so their steps agree again after one slow slot. The earlier rounds do not count, so a partition leaves no long
timeouts behind. It changes only timers, on which safety does not rest.

**Tests.** `one_hasty_node_spoils_no_rounds.rs`. Seeds 36562087 and 51020368 passed with this change too, but any change gives a seed another course.

**Cost.** A liar that leads a third round can drag it out, and so about double the step for nine slots.

**An attempt that failed.** At first only a slot in its fifth round counted, since that is when the step doubles. The control of the test then failed in
one course: slots needed 3 s, rounds allowed 1.9 s, and two slots ended in their fourth round after 9 and 11 s without teaching anyone anything.
