// One network, reached through several of its nodes: everything that needs no key.

import { type Answer, type HistoryEntry, type Outcome, type OutputReply, type Tip, outcomeOf } from "./api.js";
import { type Hex, hash } from "./codec.js";
import { Courier } from "./courier.js";
import { check } from "./error.js";
import { type Genesis, decodeGenesis, firstRulebook } from "./genesis.js";
import { historyAfter } from "./incoming.js";
import { fateByInputs, forgotten } from "./lapse.js";
import { updateMap } from "./maps.js";
import { type Node, Nodes, sleep } from "./nodes.js";
import { Notary, newTally } from "./notary.js";
import { Origins } from "./origins.js";
import { type Payment, encodePayment } from "./payment.js";
import { type MapStore, type Proved, type Receipt, type SealedMap, type SealedRulebook, Verifier } from "./receipt.js";
import type { Rulebook } from "./rulebook.js";
import { STALE_MS, seemsStalled } from "./staleness.js";
import type { Restart } from "./trust.js";

const POLL_MS = 250;
/** While nothing arrives, `incoming` makes sure this often that its node is not stalled. */
const DOUBT_MS = 5_000;

export interface NetworkOptions {
  /** The hash of the genesis, from someone you trust. */
  network: Hex;
  /** The nodes' APIs, in the order in which to try them. At least one must keep indexes, as watchers do. */
  nodes: string[];
  /** Receipts must satisfy this firm's quorum set. */
  firm: string;
  token?: string;
  /** Keeps the newest verified trust map. Without it, each connection follows the map from the genesis again. */
  mapStore?: MapStore;
  /** The restarts of the network to follow, from someone you trust: `signed.edit.change.restart` of each one's file. */
  restarts?: Restart[];
  /** `lastLedgers` of an earlier connection, so that no node takes this one back behind that. */
  lastLedgers?: Record<string, number>;
}

export class Network {
  readonly courier: Courier;
  readonly origins: Origins;
  #expiry = { ms: 0, goodUntil: 0 };
  /** How far this machine's clock was found to be ahead of the close times. */
  #leadMs = 0;
  #known: { sequence: number; rulebook: Rulebook };
  #saved: { maps: SealedMap[]; done: Promise<void> };

  private constructor(
    readonly id: Hex,
    readonly genesis: Genesis,
    readonly firm: string,
    readonly nodes: Nodes,
    readonly notary: Notary,
    private readonly verifier: Verifier,
    private readonly mapStore?: MapStore,
  ) {
    this.courier = new Courier(nodes, notary);
    this.origins = new Origins(genesis, nodes, (node, id, ledger) => this.#receiptAt(node, id, ledger));
    this.#saved = { maps: verifier.maps, done: Promise.resolve() };
    this.#known = { sequence: 0, rulebook: firstRulebook(genesis) };
  }

  static async connect(options: NetworkOptions): Promise<Network> {
    const { network, nodes: urls, firm, token, mapStore, restarts, lastLedgers } = options;
    const nodes = new Nodes(urls, { network, token }, lastLedgers);
    const genesis = await nodes.ask(async (node) => {
      const bytes = new Uint8Array(await node.request("/v1/genesis", (reply) => reply.arrayBuffer()));
      check(hash("genesis", bytes) === network, "unproved", "it belongs to another network");
      return decodeGenesis(bytes);
    });
    const maps = await mapStore?.load();
    const relyingOn = (name: string) => new Verifier(genesis, name, maps, restarts);
    return new Network(
      network,
      genesis,
      firm,
      nodes,
      new Notary(genesis, nodes, relyingOn("")),
      relyingOn(firm),
      mapStore,
    );
  }

  /** Ends every request. Payments that were on their way stay in their journals, for the next wallet to send. */
  close(): void {
    this.nodes.close();
  }

  /** The newest ledger that each node has shown, by its URL. Each request names it, and takes no answer from before it. */
  get lastLedgers(): Record<string, number> {
    return this.nodes.lastLedgers;
  }

  /** The newest charter and assets that this connection has verified. At first they are those of the genesis. */
  get rulebook(): Rulebook {
    return this.#known.rulebook;
  }

  /** Fetches the charter and the assets in force, with proof. Call it to learn of assets that were added since the genesis. */
  async updateRulebook(): Promise<Rulebook> {
    const { header, rulebook } = await this.nodes
      .askTheNewest(
        (node) => this.#rulebookAt(node),
        (sealed) => this.#stalledSince(sealed.header),
      )
      .finally(() => this.#saveMap());
    if (header.sequence > this.#known.sequence) this.#known = { sequence: header.sequence, rulebook };
    return this.rulebook;
  }

  async #rulebookAt(node: Node): Promise<SealedRulebook> {
    await updateMap(node, this.verifier);
    const { sealed } = await node.get<{ sealed: SealedRulebook }>(`/v1/rulebook?firm=${this.firm}`);
    return { ...sealed, rulebook: this.verifier.verifyRulebook(sealed) };
  }

  /** The number by which payments name the asset with this code. */
  asset(code: string): number {
    const asset = this.rulebook.assets.findIndex((asset) => asset.code === code);
    check(asset >= 0, "malformed", `the network has no asset ${code}; if it is new, call updateRulebook first`);
    return asset;
  }

  /** Sends a payment that has all its signatures, until it has a final answer. Sending it again is always safe. */
  send(payment: Payment): Promise<Outcome> {
    return this.courier.deliver(encodePayment(payment), this.notary.hasRestartsBeyond([]));
  }

  /** From a node that is not stalled, if there is one. Later requests go to that node first. */
  tip(): Promise<Tip> {
    return this.nodes.askTheNewest(
      (node) => this.#tipAt(node),
      (tip) => this.#stalledSince(tip),
    );
  }

  #stalledSince(latest: { close_time_ms: number }): number | undefined {
    return seemsStalled(latest, this.#leadMs) ? latest.close_time_ms : undefined;
  }

  /**
   * A payment whose expiry is far ahead is neither taken nor expired, and ties its inputs up until then. So a time that is
   * ahead of this machine's clock needs seals.
   */
  async #tipAt(node: Node): Promise<Tip> {
    const tip = await node.get<Tip>("/v1/network");
    check(Number.isSafeInteger(tip.close_time_ms), "unproved", "its time is no number");
    const isBy = (ms: number) => tip.close_time_ms <= ms + this.genesis.charter.max_lifetime_ms / 4;
    const isCredible = isBy(Date.now()) || isBy(await this.notary.provedTimeMs(node));
    check(isCredible, "unproved", "its time is ahead of this machine's clock, and no seals prove it");
    return tip;
  }

  /** Whether the asset's issuer has frozen the address, by a node's word. Its payments then wait, and may expire. */
  async isFrozen(address: string, asset: number): Promise<boolean> {
    await this.tip();
    const path = `/v1/assets/${asset}/frozen?from=${address}&limit=1`;
    const { owners } = await this.nodes.ask((node) => node.get<{ owners: string[] }>(path));
    return owners[0] === address.toLowerCase();
  }

  output(number: number): Promise<OutputReply> {
    return this.nodes.ask((node) => node.get<OutputReply>(`/v1/outputs/${number}`));
  }

  /** In the asset's smallest unit, as of the answering node's latest ledger. A stalled node answers only if all are stalled. */
  async balance(address: string, asset: number): Promise<bigint> {
    const newestMs = Math.min(Date.now(), (await this.tip()).close_time_ms);
    return this.nodes.ask(async (node) => {
      const tip = await node.get<Tip>("/v1/network");
      check(tip.close_time_ms >= newestMs - STALE_MS, "unavailable", "it is stalled");
      const reply = await node.get<{ as_of: number; balances: { asset: number; amount: string }[] }>(
        `/v1/addresses/${address}/balances`,
      );
      check(reply.as_of >= tip.as_of, "unavailable", "its indexes lag");
      return BigInt(reply.balances.find((balance) => balance.asset === asset)?.amount ?? 0);
    });
  }

  /**
   * Each payment that raised one of the address's balances, once, oldest first, from after `cursor` and for ever.
   * This is the nodes' word; before handing over goods, get its `receipt`.
   * A payment that an unproved restart gave up comes again if the new chain confirms it.
   */
  async *incoming(address: string, cursor?: string): AsyncGenerator<HistoryEntry, never> {
    for (let doubtAtMs = 0; ;) {
      const entries = await this.nodes.ask((node) => historyAfter(node, address, cursor));
      yield* entries.filter((entry) => entry.movements.some(({ spent, received }) => BigInt(received) > BigInt(spent)));
      if (entries.length === 0 && performance.now() >= doubtAtMs) {
        await this.tip();
        doubtAtMs = performance.now() + DOUBT_MS;
      }
      if (entries.length === 0) await sleep(POLL_MS);
      cursor = entries.at(-1)?.cursor ?? cursor;
    }
  }

  /** A receipt that holds for this connection's firm, with the payment that it proves. */
  async receipt(id: Hex): Promise<Proved & { receipt: Receipt }> {
    return this.nodes.ask((node) => this.#receiptAt(node, id)).finally(() => this.#saveMap());
  }

  /** Given the payment's `ledger`, the node needs no index. */
  async #receiptAt(node: Node, id: Hex, ledger?: number): Promise<Proved & { receipt: Receipt }> {
    await this.notary.chain.admit(node);
    await updateMap(node, this.verifier);
    const query = `firm=${this.firm}&map_after=${this.verifier.sequence}${ledger ? `&ledger=${ledger}` : ""}`;
    const { receipt } = await node.get<{ receipt: Receipt }>(`/v1/payments/${id}/receipt?${query}`);
    const proved = this.verifier.verify(receipt);
    check(proved.id === id, "unproved", "its receipt is for another payment");
    this.nodes.noteProved(receipt.header.sequence);
    return { ...proved, receipt: this.verifier.withMaps(receipt) };
  }

  /** Checks a receipt that someone else supplied, under today's trust map. Throws if it proves nothing. */
  async verify(given: Receipt): Promise<Proved> {
    const receipt = structuredClone(given);
    try {
      await this.nodes.ask((node) => updateMap(node, this.verifier));
      return this.verifier.verify(receipt);
    } finally {
      await this.#saveMap();
    }
  }

  /** One save at a time, so that an older map never overwrites a newer. */
  #saveMap(): Promise<void> {
    const save = async () => {
      const { maps } = this.verifier;
      if (maps !== this.#saved.maps) await this.mapStore?.save(maps);
      this.#saved.maps = maps;
    };
    return (this.#saved.done = this.#saved.done.then(save, save));
  }

  /** An expiry for a new payment: half a lifetime past the last close time. */
  async expiryMs(): Promise<number> {
    if (performance.now() < this.#expiry.goodUntil) return this.#expiry.ms;
    const lifetimeMs = this.genesis.charter.max_lifetime_ms;
    let tip = await this.tip();
    // After a stall the last close time is old, and an expiry reckoned from it would pass with the next ledger. Two new
    // ledgers tell that from a wrong clock here.
    for (
      const first = tip.as_of;
      Date.now() - tip.close_time_ms > this.#leadMs + lifetimeMs / 4;
      tip = await this.tip()
    ) {
      if (tip.as_of >= first + 2) this.#leadMs = Date.now() - tip.close_time_ms;
      await sleep(POLL_MS);
    }
    this.#expiry = {
      ms: tip.close_time_ms + Math.floor(lifetimeMs / 2),
      goodUntil: performance.now() + lifetimeMs / 32,
    };
    return this.#expiry.ms;
  }

  /** Whether a payment was signed under a false time, as older versions could be made to. No ledger will take it for long. */
  async isPostdated(expiryMs: number): Promise<boolean> {
    const isFarAfter = (ms: number) => expiryMs > ms + 2 * this.genesis.charter.max_lifetime_ms;
    return isFarAfter(Date.now()) && isFarAfter((await this.tip()).close_time_ms);
  }

  /** The fate of a payment that someone else may or may not send. */
  async watch(id: Hex, payment: Payment, mayBeGivenUp = false): Promise<Outcome> {
    const [forgottenAt, tally] = [new Set<string>(), newTally(mayBeGivenUp)];
    const look = async (node: Node): Promise<Outcome | undefined> => {
      const fate = await fateByInputs(node, payment);
      const answer = await node.get<Answer>(`/v1/payments/${id}`);
      if (fate === "all_spent" && answer.status === "unknown") forgottenAt.add(node.url);
      const word = outcomeOf(answer) ?? (fate === "expired" ? { status: fate } : undefined);
      return word && this.notary.weigh(tally, node, id, word);
    };
    while (forgottenAt.size < this.nodes.round().length) {
      for (const node of this.nodes.round()) {
        const outcome = await look(node).catch(() => undefined);
        if (outcome) return outcome;
        await sleep(POLL_MS);
      }
    }
    throw forgotten();
  }
}
