# Bug 1176: an equivocating leader is not always caught at the first chance

**Open.** No mend has been tried. The liar is outvoted all the same, and [nothing promises](../../docs/safety.md#evidence) that it is caught.

**Who found it.** Putting back [a fault test](../checks/fault-tests-changed.md) in its earlier form.

**How it shows.** A node hears a lying leader through a relay, and then directly again. With some seeds no node ever holds both of its stories.

**The cause,** by reading: a partner now stops relaying within 3 s of the link's return, and the liar may not lead in that time.

**The test.** `an_equivocating_leader_is_caught_at_the_first_chance`, which is expected to fail.
