# Checks

Records of testing and reading, most of them by someone who had not written the code. Each tells of the build that it names.

| Entry | What it records |
| --- | --- |
| [reading-the-switch](reading-the-switch.md) | What an independent reading found, and what it left unread |
| [bugs-found](bugs-found.md) | Give each bug that the simulator finds a named test. This is the list |
| [review](review.md) | What an adversarial reading of the code found, what was mended, and what was left and why |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Trace each flaky test to its cause before changing it. This is the list |
| [scenarios-that-held-for-one-seed](scenarios-that-held-for-one-seed.md) | Trace each scenario that fails with another random stream, and mend the node or the staging, never the seed |
| [fault-tests-changed](fault-tests-changed.md) | A fault test may be replaced only by one as strict, and someone else must check that. This is the list |
| [reading-the-gate](reading-the-gate.md) | What an independent reading of the gate tried, what held, and what the simulator's disk leaves out |
| [a-back-end-from-the-book](a-back-end-from-the-book.md) | What a newcomer tripped over in payouts and merchants |
| [independent-tests-after-0.2.0](independent-tests-after-0.2.0.md) | What each independent test covered and found, and the leads that are left |
| [gateway-fault-tests-restored](gateway-fault-tests-restored.md) | A verdict on each of the gateway's fault tests that had been loosened |
| [known-faults-of-gateways](known-faults-of-gateways.md) | A verdict on the faults of gateways that were known from reading |
| [promises-at-c4a70cc3](promises-at-c4a70cc3.md) | An independent verdict on each of the 217 promises |
| [promises-at-b1076c98](promises-at-b1076c98.md) | The same for a later build, on an overloaded machine |
| [promises-at-303143b2](promises-at-303143b2.md) | The same again, after more mends |
| [promises-at-bac38c5d](promises-at-bac38c5d.md) | The recorded runs alone, before the mend of bug 1680 |
| [promises-at-68c05681](promises-at-68c05681.md) | A verdict on each promise again, which found bugs 1701 to 1704 |
| [promises-at-cfa89dfe](promises-at-cfa89dfe.md) | A verdict on each promise of release 0.3.0, and fresh seeds of both simulators |
| [seeds-at-303143b2](seeds-at-303143b2.md) | More fresh seeds, and the one that failed |
| [seeds-and-the-lab-at-b1076c98](seeds-and-the-lab-at-b1076c98.md) | Fresh seeds of the simulator, and why the lab's tests fail on an overloaded machine |
| [tests-after-the-one-queue](tests-after-the-one-queue.md) | An independent reading of 117 changed files of tests, of which four were looser |
| [fault-tests-after-the-engine](fault-tests-after-the-engine.md) | An independent reading of every test that changed since `c65f484a`. Two had stopped covering a case, and are restored |
