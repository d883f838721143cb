// Telling the nodes that have gone through a restart from those that it left out.
//
// The latter are honest, and have seals for all that they say. But they speak of a chain that was given up.

import type { Hex } from "./codec.js";
import { check } from "./error.js";
import { follow, updateMap } from "./maps.js";
import { type Node, type Nodes, Refusal } from "./nodes.js";
import { type Header, type Verifier, headerHash } from "./receipt.js";

/** The longest run of headers that is read to tie a ledger to a restart. */
const MAX_LINKS = 100_000;
const PAGE = 1_000;

export class PresentChain {
  #sought?: Promise<unknown>;
  /** By URL, how many of the restarts each node is known to have gone through. */
  readonly #passed = new Map<string, number>();

  constructor(
    private readonly nodes: Nodes,
    private readonly verifier: Verifier,
  ) {}

  /** As `Verifier.crossings`. The first call looks for them at all the nodes. */
  async crossings(): Promise<Map<Hex, number>> {
    const seek = async (node: Node) => {
      await updateMap(node, this.verifier);
      check(!this.verifier.anewForARestart(), "unavailable", "it does not show every restart");
    };
    if (this.verifier.anewForARestart()) await (this.#sought ??= this.nodes.askAll(1, seek));
    return this.verifier.crossings();
  }

  /**
   * Whether the ledger with this sealed header is proved to have outlasted all the restarts: it comes after them, or the node's
   * headers lead from it to one of the maps on the way through them.
   */
  async hasKept(node: Node, header: Header): Promise<boolean> {
    const anchor = this.verifier.maps.find((it) => it.header.sequence >= header.sequence)?.header;
    if (!anchor) return this.verifier.outlastsRestarts(header);
    if (this.verifier.anewForARestart() || anchor.sequence - header.sequence > MAX_LINKS) return false;
    let [sequence, hash] = [header.sequence, headerHash(header)];
    while (sequence < anchor.sequence) {
      const path = `/v1/ledgers?from=${sequence + 1}&limit=${PAGE}`;
      const page = await node.get<{ headers: Header[] }>(path).catch(() => undefined);
      if (!page?.headers.length) return false;
      for (const next of page.headers.slice(0, anchor.sequence - sequence)) {
        if (next.parent !== hash) return false;
        [sequence, hash] = [sequence + 1, headerHash(next)];
      }
    }
    return hash === headerHash(anchor);
  }

  /** Throws unless the node has gone through each restart that is known to have taken effect. */
  async admit(node: Node): Promise<void> {
    const passed = this.#passed.get(node.url) ?? 0;
    if (passed === this.verifier.restarts.length) return;
    const crossed = [...(await this.crossings()).keys()];
    if (passed >= crossed.length) return;
    const theirs = (await follow(node, this.verifier.anew())).crossed();
    if (!crossed.every((map) => theirs.has(map))) {
      throw new Refusal({
        code: "unwitnessed",
        retry: false,
        message: "it has not gone through the network's restart",
      });
    }
    this.#passed.set(node.url, crossed.length);
  }
}
