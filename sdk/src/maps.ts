// Following the trust map at a node.

import type { Hex } from "./codec.js";
import { TrellisError } from "./error.js";
import type { Node } from "./nodes.js";
import type { MapChange, Verifier } from "./receipt.js";
import { type Restart, type TrustMap, largestQuorum, validatorsOf } from "./trust.js";

/** A restart that has taken effect: the map that it halted, and the ledger that enacted it. */
export type Crossing = [halted: Hex, enacted: number];

type Admits = (restart: Restart, halted: TrustMap) => boolean;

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
 * each. What it believes is as good as the word of that many firms. That is no proof to keep or to pass on. If they must
 * `beNeeded`, the other firms may have no quorum, with which the wallet's other nodes could be going on.
 */
export function onSurvivorsWord(node: Node, known: Verifier, firms: number, beNeeded: boolean): Promise<Verifier> {
  return follow(node, known.alsoGiven([]), bySurvivors(firms, beNeeded));
}

/** The restarts on the node's chain, as far as `reader` can follow it on the word of at least `firms` survivors. */
export async function restartsAt(node: Node, reader: Verifier, firms: number): Promise<Crossing[]> {
  const shown: Crossing[] = [];
  await follow(node, reader, bySurvivors(firms, false), (crossing) => shown.push(crossing)).catch((doubt) => {
    if (!(doubt instanceof TrellisError && doubt.kind === "unproved")) throw doubt;
  });
  return shown;
}

function bySurvivors(firms: number, beNeeded: boolean): Admits {
  return ({ survivors }, halted) => {
    const others = validatorsOf(halted.firms.filter(({ name }) => !survivors.includes(name)));
    const areNeeded = largestQuorum(halted, new Set(others.map(({ name }) => name))).size === 0;
    return new Set(survivors).size >= firms && (areNeeded || !beNeeded);
  };
}

/** From a restart that it `admits`, it goes on with a copy of `verifier`. */
export async function follow(
  node: Node,
  verifier: Verifier,
  admits?: Admits,
  onCrossing?: (crossing: Crossing) => void,
): Promise<Verifier> {
  for (;;) {
    const after = verifier.sequence;
    const { changes } = await node.get<{ changes: MapChange[] }>(`/v1/trust/changes?after=${after}`);
    for (const change of changes) {
      const { restart } = change.edit.change;
      if (restart && admits?.(restart, verifier.map)) verifier = verifier.alsoGiven([restart]);
      // Another call may have gone ahead meanwhile.
      if (!(change.header.sequence > verifier.sequence)) continue;
      verifier.follow(change);
      if (restart) onCrossing?.([restart.map, change.header.sequence]);
    }
    if (verifier.sequence === after) return verifier;
  }
}
