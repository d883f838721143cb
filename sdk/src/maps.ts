// Following the trust map at a node.

import type { Node } from "./nodes.js";
import type { MapChange, Verifier } from "./receipt.js";

/** Takes `verifier` through every change that the node has and it has not. */
export async function updateMap(node: Node, verifier: Verifier): Promise<void> {
  const anew = verifier.anewForARestart();
  if (anew)
    await follow(node, anew).then(
      () => verifier.giveWayTo(anew),
      () => {},
    );
  await follow(node, verifier);
}

async function follow(node: Node, verifier: Verifier): Promise<void> {
  for (;;) {
    const after = verifier.sequence;
    const { changes } = await node.get<{ changes: MapChange[] }>(`/v1/trust/changes?after=${after}`);
    // Another call may have gone ahead meanwhile.
    for (const change of changes) if (change.header.sequence > verifier.sequence) verifier.follow(change);
    if (verifier.sequence === after) return;
  }
}
