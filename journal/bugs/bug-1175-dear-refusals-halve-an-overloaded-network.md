# Bug 1175: dear refusals take an overloaded network's capacity

**Open** for clients that do not [pause after a refusal](../pausing-after-a-refusal.md). With those that do, the network keeps its capacity.

**Who found it.** Putting back [a fault test](../checks/fault-tests-changed.md) in its earlier form.

**How it shows.** Simulated nodes are offered ten times their capacity. If a refusal costs 6 µs, they confirm 2,531 payments a second, and the p99 afterward is 2.4 s. At 2 µs they keep their capacity. Nobody has measured the real cost.

**The cause,** by reading: each payment is parsed before it is refused, as in [bug 147](bug-147-new-payments-wait-behind-a-backlog.md).

**The test.** `nor_does_it_if_a_refusal_costs_as_much_as_checking_a_signature`, which is expected to fail.
