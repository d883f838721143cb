// Proving all of a ledger's payments at once, which is cheaper than a receipt for each of many.

import type { Hex } from "./codec.js";
import { check } from "./error.js";
import { rootOf } from "./merkle.js";
import type { Node } from "./nodes.js";
import { type Header, leafHash } from "./receipt.js";

const PAGE = 1_000;

/** The number of each payment's first output, by its id. Throws unless `header` commits to just those. */
export async function confirmationsIn(node: Node, header: Header): Promise<Map<Hex, number>> {
  const payments: { id: Hex; outputs: unknown[] }[] = [];
  for (let from = 0; from < header.confirmed_count; from += PAGE) {
    const path = `/v1/ledgers/${header.sequence}/payments?from=${from}&limit=${PAGE}`;
    payments.push(...(await node.get<{ payments: typeof payments }>(path)).payments);
  }
  let next = payments.reduce((count, { outputs }) => count - outputs.length, header.output_count);
  const leaves = payments.map(({ id, outputs }): [Hex, number] => [id, (next += outputs.length) - outputs.length]);
  check(
    rootOf(leaves.map((it) => leafHash(...it))) === header.confirmed,
    "unproved",
    "those are not the ledger's payments",
  );
  return new Map(leaves);
}
