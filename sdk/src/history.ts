// Looking in a key's history for payments that its journal lacks.

import { base64 } from "@scure/base";
import type { HistoryEntry, OutputInfo, Tip } from "./api.js";
import type { Hex } from "./codec.js";
import { check } from "./error.js";
import type { Journal, PaymentRecord } from "./journal.js";
import type { Network } from "./network.js";
import { decodePayment, paymentId } from "./payment.js";

/** Most checks find a payment or two since the last. */
const FIRST_PAGE = 16;
const PAGE = 1_000;

/** What else one node must say, before its history is read. Its reads never go backward, so the history is no older. */
export interface Also {
  /** It must have a ledger that closed after this time. */
  closedAfterMs?: number;
  /** It is to list the oldest unspent outputs of this asset. */
  oldestOf?: number | undefined;
}

export interface Findings {
  asOf: number;
  /** Payments that spent the key's money and are not in the journal: the newest, and at most a page of them. */
  unrecorded: Hex[];
  oldest: OutputInfo[];
}

interface Page {
  as_of: number;
  entries: HistoryEntry[];
  more: boolean;
}

export class History {
  /** The ids of all records, read when first needed. Version 0.1.0 kept no confirmations by id. */
  #allIds: Set<Hex> | undefined;

  constructor(
    private readonly network: Network,
    private readonly owner: string,
    private readonly journal: Journal,
  ) {}

  /** Reads back to the ledger `checked`, so each stranger's dust is read once. */
  examine(checked: number, { closedAfterMs, oldestOf }: Also = {}): Promise<Findings> {
    const base = `/v1/addresses/${this.owner}`;
    const isNew = (entry: HistoryEntry) => entry.ledger > checked;
    return this.network.nodes.ask(async (node) => {
      if (closedAfterMs) {
        check((await node.get<Tip>("/v1/network")).close_time_ms > closedAfterMs, "unavailable", "it lags");
      }
      const listing = `${base}/outputs?asset=${oldestOf}&limit=${PAGE}`;
      const oldest = oldestOf === undefined ? [] : (await node.get<{ outputs: OutputInfo[] }>(listing)).outputs;
      let page = await node.get<Page>(`${base}/history?limit=${FIRST_PAGE}`);
      const asOf = page.as_of;
      check(Number.isSafeInteger(asOf), "unproved", "its history names no ledger");
      for (;;) {
        const spends = page.entries.filter((it) => isNew(it) && it.movements.some(({ spent }) => BigInt(spent) > 0n));
        const unrecorded = await this.#lacking(spends.flatMap(({ payment }) => payment ?? []));
        const last = page.entries.at(-1);
        if (unrecorded.length > 0 || !page.more || !last || !isNew(last)) return { asOf, unrecorded, oldest };
        page = await node.get<Page>(`${base}/history?cursor=${last.cursor}&limit=${PAGE}`);
      }
    });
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
