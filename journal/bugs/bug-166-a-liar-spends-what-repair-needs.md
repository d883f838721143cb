# Bug 166: a liar spends what repair needs (open)

Someone who wrote none of it read repair by exchange, the scheduler and acknowledged batches, for safety and for cheap stalls.

## Open

Its test in `liars_cannot_spend_what_repair_needs.rs` has passed since `1ebdb2c8`, although the cause was not mended. It can change no result.

- **An asker pays for whatever its partner passes on.** A liar keeps silent to a node, which then asks for the liar's words. The liar sends the partner 2,000 acknowledgements a second, and the asker's credit there is gone.
  Where every quorum needs that node and it has one link left, the longest wait went from 0.7 s to between 7.4 and 8.2 s, in three seeds. A cap on acknowledgements would not do, since small batches are passed on in the same way.
  The asker's credit must be shared fairly among the authors that it names.

## Mended

- **Late batches that a liar made up drained the budget for fetches,** so the node ignored those of honest peers. Each author now has a budget of its own for them.
  `a_liar_that_makes_up_late_batches_keeps_no_true_one_from_being_fetched` was expected to fail, and passes.
- **The end of a link overtook that peer's queued messages.** So the tip of a process that had died passed for that of its successor, which was then not shown its own seal. That seal is one of the ways in which a node learns that its disk is old.
  The queued votes now go first. `a_peer_that_restarts_within_one_turn_is_shown_its_seal` fails without that.
- **A bare summary bought a window of seals for nothing.** A liar got 2,600 messages a second, and could pay for 1,000. Each seal is now charged. `nor_does_one_that_asks_too_slowly_to_be_fined` fails without that.

## Found sound, by reading

- In an answer to a summary, our own statements, seals, certificates and pledges all wait for the disk. Only others' statements, batches and notices do not.
- An acknowledgement does not wait. It decides only what a leader lists: a vote still needs the body, validated and written.
- A message is taken from its queue only while its sender has credit, and work is broken off only at twice that debt. So no response to a start is half read.
