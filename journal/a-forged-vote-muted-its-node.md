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

## Still weak

Peers go on holding the forgery as that validator's newest statement. Until its key is replaced they cannot expose an old
disk of its, nor relay its real statements.

**Later.** Review found that a node serving from an unnoticed old disk could take a true statement of its own for such a forgery. The eight
slots now grow by as many as could have closed since the node's tip did. This was found by reading, and has no test of its own.
