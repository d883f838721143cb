// Merkle paths: docs/protocol.md, section 7.

import { hex } from "@scure/base";
import { type Hex, hash } from "./codec.js";

/** The root that `path` leads to from leaf `index` of `count`, unless it has the wrong shape. */
export function followPath(start: Hex, index: number, count: number, path: Hex[]): Hex | undefined {
  if (!Number.isInteger(index) || index < 0 || index >= count) return undefined;
  let [current, used] = [start, 0];
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    if (index % 2 === 0 && index + 1 === count) continue;
    const partner = path[used++];
    if (partner?.length !== 64) return undefined;
    current = hash("merkle-node", hex.decode(index % 2 === 1 ? partner + current : current + partner));
  }
  return used === path.length ? current : undefined;
}

/** A node without a sibling moves up a level unchanged. */
export function rootOf(leaves: Hex[]): Hex | undefined {
  if (leaves.length <= 1) return leaves[0];
  const above = (_: unknown, place: number) => {
    const [left, right] = [leaves[2 * place]!, leaves[2 * place + 1]];
    return right ? hash("merkle-node", hex.decode(left + right)) : left;
  };
  return rootOf(Array.from({ length: Math.ceil(leaves.length / 2) }, above));
}
