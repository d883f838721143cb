// Following the trust map at a node.

import type { Node } from "./nodes.js";
import type { MapChange, Verifier } from "./receipt.js";
import type { Restart } from "./trust.js";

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

/**
 * A reader of the node's newest map, even beyond restarts that `known` was not given, if at least `firms` survivors have sealed
 * each. What it believes is as good as the word of that many firms. That is no proof to keep or to pass on.
 */
export function onSurvivorsWord(node: Node, known: Verifier, firms: number): Promise<Verifier> {
  return follow(node, known.alsoGiven([]), ({ survivors }) => new Set(survivors).size >= firms);
}

/** From a restart that it `admits`, it goes on with a copy of `verifier`. */
export async function follow(
  node: Node,
  verifier: Verifier,
  admits?: (restart: Restart) => boolean,
): Promise<Verifier> {
  for (;;) {
    const after = verifier.sequence;
    const { changes } = await node.get<{ changes: MapChange[] }>(`/v1/trust/changes?after=${after}`);
    for (const change of changes) {
      const { restart } = change.edit.change;
      if (restart && admits?.(restart)) verifier = verifier.alsoGiven([restart]);
      // Another call may have gone ahead meanwhile.
      if (change.header.sequence > verifier.sequence) verifier.follow(change);
    }
    if (verifier.sequence === after) return verifier;
  }
}
