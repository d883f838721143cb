// Telling the nodes that have gone through a restart from those that it left out.
//
// The latter are honest, and have seals for all that they say. But they speak of a chain that was given up.

import type { Tip } from "./api.js";
import type { Hex } from "./codec.js";
import { check } from "./error.js";
import { type Crossing, follow, restartsAt, updateMap } from "./maps.js";
import { type Node, type Nodes, Refusal } from "./nodes.js";
import { type Header, type Verifier, headerHash } from "./receipt.js";
import { seemsStalled } from "./staleness.js";

/** The longest run of headers that is read to tie a ledger to a restart. */
const MAX_LINKS = 100_000;
const PAGE = 1_000;
/** A search waits for a hung node as long as a question to all the nodes may take, so those need time without one. */
const SEARCH_REST_MS = 10_000;

export class PresentChain {
  /** When the last search for its restarts ended. */
  #soughtAt: number | undefined;
  #seeking: Promise<unknown> | undefined;
  /** By URL, how many of the restarts each node is known to have gone through. */
  readonly #passed = new Map<string, number>();
  /** The restarts that nodes have shown with their survivors' seals. They only make the wallet read more history. */
  readonly #shown = new Map<string, Crossing>();
  /** By URL, the map that each node had in force when it was last asked for them. */
  readonly #shownUpTo = new Map<string, Hex>();

  constructor(
    private readonly nodes: Nodes,
    private readonly verifier: Verifier,
    /** So many firms include an honest one. */
    private readonly enoughFirms: number,
  ) {}

  /** Whether it was given a restart that no node has shown. That may be void, or yet to come, or its survivors out of reach. */
  get awaitsARestart(): boolean {
    return Boolean(this.verifier.anewForARestart());
  }

  /** The restarts that are known to have taken effect, whether it was given them or a node has shown them. */
  async crossings(): Promise<Crossing[]> {
    if (this.#soughtAt === undefined) await this.#seek();
    return [...this.verifier.crossings(), ...this.#shown.values()];
  }

  /** Looks for its restarts at all the nodes. */
  async #seek(): Promise<void> {
    const seek = async (node: Node) => {
      await updateMap(node, this.verifier);
      check(!this.awaitsARestart, "unavailable", "it does not show every restart");
    };
    if (this.awaitsARestart) {
      await (this.#seeking ??= this.nodes.askAll(1, seek).finally(() => (this.#seeking = undefined)));
    }
    this.#soughtAt = performance.now();
  }

  /** Learns of the restarts on the node's chain, even of those that it was not given. */
  async noteRestartsAt(node: Node): Promise<void> {
    const { hash } = await node.get<{ hash: Hex }>("/v1/trust/map");
    if (this.#shownUpTo.get(node.url) === hash) return;
    for (const it of await restartsAt(node, this.verifier.anew(), this.enoughFirms)) this.#shown.set(`${it}`, it);
    this.#shownUpTo.set(node.url, hash);
  }

  /**
   * Whether the ledger with this sealed header is proved to have outlasted all the restarts: it comes after them, or the node's
   * headers lead from it to one of the maps on the way through them.
   */
  async hasKept(node: Node, header: Header): Promise<boolean> {
    const anchor = this.verifier.maps.find((it) => it.header.sequence >= header.sequence)?.header;
    if (!anchor) return this.verifier.outlastsRestarts(header);
    if (this.awaitsARestart || anchor.sequence - header.sequence > MAX_LINKS) return false;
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
  admit(node: Node): Promise<void> {
    return this.#admit(node, 0);
  }

  /** The same within a question to all the nodes, which has no time for a search of its own. */
  admitQuickly(node: Node): Promise<void> {
    return this.#admit(node, SEARCH_REST_MS);
  }

  async #admit(node: Node, restMs: number): Promise<void> {
    const passed = this.#passed.get(node.url) ?? 0;
    if (passed === this.verifier.restarts.length) return;
    // A node that was left out is mostly stalled, so that is a reason to look again.
    const isSuspect = async () => this.awaitsARestart && seemsStalled(await node.get<Tip>("/v1/network"));
    const isDue = this.#soughtAt === undefined || (performance.now() - this.#soughtAt >= restMs && (await isSuspect()));
    if (isDue) await this.#seek();
    const crossed = [...this.verifier.crossed()];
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
