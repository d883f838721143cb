# Bug 77: a start passed for an overload

**How it showed.** After a blackout, nodes declared an overload before any client had sent anything, and waits stayed over 5 s for half a minute.

**The cause.** A node checks the loose batches of its log again when it starts. The first sample of the queue of checks saw them all, and was taken
to span the time since the clock's zero. So one sample was enough to call the queue a standing one, and the quota then began at its floor.

**The fix.** Samples count from the node's start, and no queue is congested until they span a full second.

**Tests.** `the_batches_in_a_nodes_log_are_no_overload_when_it_starts` and `the_backlog_of_a_blackout_is_soon_gone_on_machines_that_have_room_for_it`.

**Cost.** A real overload in a node's first second is noticed up to a second later.

**An attempt that failed.** We let the quota double while the queue of checks was empty, so that any needless overload would end sooner. In a real
overload that queue empties now and then too, and the quota overshot: `after_a_sudden_rise_to_twice_as_much` failed with waits over 1.5 s. It was taken out.
