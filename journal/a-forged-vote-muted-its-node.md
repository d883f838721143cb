# A forged vote muted its node for good

## What happened

In the first run of the fault tests on real processes, fourteen passed and the flood failed: a node that lost its disk
while two firms flooded never served again, even two minutes after the flood had ended.

The flooders sign statements for far-future slots, up to 2^64 − 1. Peers keep each validator's newest statement, and show
it back. Each flooder's own replica took that for a vote that it had forgotten, and set its fence at that slot: silent for
ever. Five of six flooders were mute within 0.4 s. The node with the empty disk then had no quorum to testify to its height.
The simulator runs the same flooder, and had not caught it.

## What changed

- **The node.** Once it has applied up to its quorum's height, all that it can truly have signed is at most one slot past
  its tip. A statement more than eight slots past is a forgery with its key. It logs that the key must be replaced, and sets
  its fence by the height alone. Staying silent protected nobody, since whoever has the key can say anything anyway, and
  it let one stray signature remove a validator permanently.
- **The liars.** They no longer show their replica statements under its own key, so a lie lasts for as long as it should.

The test that failed is unchanged. `who_flooded_and_were_mended_vote_again` was added for the node's part alone.

## An old disk must not take the truth for a forgery

Review found that a node serving from an unnoticed old disk could take a true statement of its own for such a forgery. The eight
slots now grow by as many as could have closed since the node's tip did.

## Peers kept the forgery

They went on holding it as that validator's newest statement. So they could neither expose an old disk of its nor relay its real
statements, and it had amnesia at every start. With one more lost disk, that [silenced a network of four](outside-check.md).

A node now drops such a statement when it next closes a ledger by agreement. Three ways were weighed, by argument alone:

- **The owner ignores it at its start, by the clock.** A machine that is restored from a snapshot has an old disk and an old clock
  together, and would ignore the very statement that exposes it.
- **The witness asks a quorum for its height, as at a start.** That is a proof, with no clock in it. But one flooder could make
  every validator ask every other, over and over.
- **The witness drops it, if its own clock says that no ledger can have come so far, and neither a blocking set nor a quorum claims
  to be ahead.** This was chosen. To lose a true statement a witness must lag by more than eight slots, not know it, and have a
  slow clock. It is then as if it had never heard the statement, which the network may always arrange.

`far_statements_are_judged` has the tests. Without the change, the first of them stalls for good.

## Still weak

A liar that saved the forgery can show it at each start of its owner, who then has amnesia until the others have testified. Only a
new key ends that.
