# Bug 1200: an upgraded network kept a rollback margin of 0 unawares

**Who found it.** An independent reading of the documents and the journal.

**How it showed.** A network from before release 0.2.0 has a margin of 0. An edit could use up the room that its map had, and no step of an upgrade raised the question. One restore and one liar could then fork it.

**The cause.** A stored charter cannot say whether its 0 was chosen. See [the margin's encoding](../rollback-margin.md).

**The fix.** Below version 3 of the protocol, a 0 counts as not chosen. Validators then refuse any edit that would take away room for one restore. The command that drafts the move to version 3 sets the margin to 1, or refuses if the map has no room, unless it is given `rollback_margin=0`.

| Option | Why not |
| --- | --- |
| A node does not start until its operator accepts the risk | The motion that mends it needs a running network |
| Ledgers of version 3 refuse a margin of 0 | Four firms that need three could never move on |
| Ledgers raise the margin by themselves | Applying a ledger would need the safety check, which has no bound on its time |

The first form put the rule in every safety check. The simulator's scenarios choose a margin of 0 under version 1, so two of them lost their unsafe edits and failed. The simulator therefore judges by the charter alone.

**What it costs, and what is left.** A network of release 0.2.0 that chose 0 is asked once more. A tight map stays tight until its firms change it, which no program can do for them.

**The test.** `tests/operating/an-upgrade-settles-the-rollback-margin.test.js`.
