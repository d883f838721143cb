# Scenarios that held only for their own seed

Review ran the scenarios with the simulator's random stream shifted, by adding a multiple of 1,000,003 to the seed in `World::new`, and twenty failed for some shift.
These were traced. Five were bugs of the node.

- [Bug 95](../bugs/bug-95-a-relay-passed-on-no-batches.md): a relay passed on no batches.
- [Bug 96](../bugs/bug-96-an-expelled-firm-was-served.md): an expelled firm was served for 256 windows.
- [Bug 97](../bugs/bug-97-leaders-blamed-for-a-partition.md): honest leaders were blamed for a partition.
- [Bug 98](../bugs/bug-98-waiting-for-history.md): a node that got no batches waited up to two seconds for each ledger.
- [Bug 99](../bugs/bug-99-laggards-fell-silent.md): laggards that need each other fell silent.

Three scenarios missed their aim by chance. [The list of changed tests](fault-tests-changed.md) has them.

These were not traced: `a_lane_that_serves_one_leader_alone`, which is probably bug 81, `a_key_is_rotated_whatever_strikes`, the false outline, and nine that failed for one shift each.
