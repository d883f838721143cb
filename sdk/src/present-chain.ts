// Telling the nodes that have gone through a restart from those that it left out.
//
// The latter are honest, and have seals for all that they say. But they speak of a chain that was given up.

import type { Hex } from "./codec.js";
import { check } from "./error.js";
import { follow, updateMap } from "./maps.js";
import { type Node, type Nodes, Refusal } from "./nodes.js";
import type { Verifier } from "./receipt.js";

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
