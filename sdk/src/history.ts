// Looking in a key's history for payments that its journal lacks.

import { base64 } from "@scure/base";
import { type HistoryEntry, type OutputInfo, type OutputReply, type Tip, isUnspentAs } from "./api.js";
import type { Hex } from "./codec.js";
import { check } from "./error.js";
import type { Journal, PaymentRecord } from "./journal.js";
import type { Network } from "./network.js";
import { type Node, Refusal } from "./nodes.js";
import { decodePayment, paymentId } from "./payment.js";
import type { Baton } from "./standing.js";

/** Most checks find a payment or two since the last. */
const FIRST_PAGE = 16;
const PAGE = 1_000;

/** What else one node must say, before its history is read. Its reads never go backward, so the history is no older. */
export interface Also {
  /** It must have a ledger that closed after this time. */
  closedAfterMs?: number;
  /** It is to list the oldest unspent outputs of this asset. */
  oldestOf?: number | undefined;
  /** It is to say which of these are gone. They are by asset. */
  batons?: Record<number, Baton>;
}

export interface Findings {
  asOf: number;
  /** Payments that spent the key's money and are not in the journal: the newest, and at most a page of them. */
  unrecorded: Hex[];
  oldest: OutputInfo[];
  /** The batons that are spent, or that a node had made up. */
  goneBatons: Baton["coin"][];
  /**
   * The journal has never been checked, the key's money is older than all that the node remembers, and it has not paid since.
   * So nothing tells a cleared journal from that of a key which has never paid.
   */
  isBlind: boolean;
}

interface Held {
  as_of: number;
  balances: { asset: number; amount: string }[];
}

interface Page {
  as_of: number;
  entries: HistoryEntry[];
  more: boolean;
}

function isForgotten(error: unknown): boolean {
  return error instanceof Refusal && error.code === "no_index";
}

export class History {
  /** The ids of all records, read when first needed. Version 0.1.0 kept no confirmations by id. */
  #allIds: Set<Hex> | undefined;

  constructor(
    private readonly network: Network,
    private readonly owner: string,
    private readonly journal: Journal,
  ) {}

  /**
   * Reads back to the ledger `checked`, so each stranger's dust is read once. It makes do with what a node remembers, unless
   * that leaves it blind and another node has the rest.
   */
  async examine(checked: number, { closedAfterMs, oldestOf, batons = {} }: Also = {}): Promise<Findings> {
    const base = `/v1/addresses/${this.owner}`;
    const read = async (node: Node, mayBeShort: boolean) => {
      if (closedAfterMs) {
        check((await node.get<Tip>("/v1/network")).close_time_ms > closedAfterMs, "unavailable", "it lags");
      }
      const listing = `${base}/outputs?asset=${oldestOf}&limit=${PAGE}`;
      const oldest = oldestOf === undefined ? [] : (await node.get<{ outputs: OutputInfo[] }>(listing)).outputs;
      const goneBatons = await this.#goneAmong(node, batons);
      const found = await this.#read(node, checked).catch(async (error) => {
        if (!mayBeShort || !isForgotten(error)) throw error;
        // A node that keeps no indexes at all refuses this too.
        return this.#read(node, checked, await node.get<Held>(`${base}/balances`));
      });
      check(Number.isSafeInteger(found.asOf), "unproved", "its history names no ledger");
      return { ...found, oldest, goneBatons };
    };
    const found = await this.network.nodes.ask((node) => read(node, true));
    return found.isBlind ? this.network.nodes.ask((node) => read(node, false)).catch(() => found) : found;
  }

  async #goneAmong(node: Node, batons: Record<number, Baton>): Promise<Baton["coin"][]> {
    const gone = [];
    for (const [asset, { coin }] of Object.entries(batons)) {
      if (!coin) continue;
      const reply = await node.get<OutputReply>(`/v1/outputs/${coin.number}`);
      // A node that does not have it yet may lag.
      if (reply.status !== "not_yet" && !isUnspentAs(reply, this.owner, Number(asset), coin.amount)) gone.push(coin);
    }
    return gone;
  }

  /** Given what the key `held` just before, it stops where the node's memory does. */
  async #read(node: Node, checked: number, held?: Held): Promise<Omit<Findings, "oldest" | "goneBatons">> {
    const isNew = (entry: HistoryEntry) => entry.ledger > checked;
    // What the entries so far leave unexplained.
    const older = new Map(held?.balances.map(({ asset, amount }) => [asset, BigInt(amount)]));
    let asOf: number | undefined;
    for (let query = `limit=${FIRST_PAGE}`, hasPaid = false; ;) {
      let page: Page;
      try {
        page = await node.get<Page>(`/v1/addresses/${this.owner}/history?${query}`);
      } catch (error) {
        if (!held || !isForgotten(error)) throw error;
        const hasOldMoney = [...older.values()].some((amount) => amount > 0n);
        return { asOf: held.as_of, unrecorded: [], isBlind: checked === 0 && !hasPaid && hasOldMoney };
      }
      asOf ??= page.as_of;
      const spends = page.entries.filter((it) => isNew(it) && it.movements.some(({ spent }) => BigInt(spent) > 0n));
      hasPaid ||= spends.length > 0;
      const unrecorded = await this.#lacking(spends.flatMap(({ payment }) => payment ?? []));
      const last = page.entries.at(-1);
      if (unrecorded.length > 0 || !page.more || !last || !isNew(last)) return { asOf, unrecorded, isBlind: false };
      const counted = page.entries.filter((it) => held && it.ledger <= held.as_of);
      for (const { asset, received } of counted.flatMap((it) => it.movements)) {
        older.set(asset, (older.get(asset) ?? 0n) - BigInt(received));
      }
      query = `cursor=${last.cursor}&limit=${PAGE}`;
    }
  }

  async #lacking(ids: Hex[]): Promise<Hex[]> {
    const unconfirmed = async (ids: Hex[]) => {
      const records = await Promise.all(ids.map((id) => this.journal.get(`confirmed/${id}`)));
      return ids.filter((_, place) => !records[place]);
    };
    const open = await unconfirmed(ids);
    if (open.length === 0) return [];
    const unanswered = this.#idsOf(await this.journal.unanswered());
    // A payment is recorded under its id before it stops being unanswered, so a second look misses none.
    const lacking = await unconfirmed(open.filter((id) => !unanswered.has(id)));
    if (lacking.length === 0) return [];
    const all = (this.#allIds ??= this.#idsOf((await this.journal.entries?.()) ?? []));
    return lacking.filter((id) => !all.has(id));
  }

  #idsOf(entries: [string, PaymentRecord][]): Set<Hex> {
    const payments = entries.filter(([name]) => name.startsWith("order/") || name.startsWith("merge/"));
    return new Set(payments.map(([, it]) => paymentId(this.network.id, decodePayment(base64.decode(it.payment)))));
  }
}
