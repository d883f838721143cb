// Looking in a key's history for payments that its journal lacks.

import { base64 } from "@scure/base";
import { type HistoryEntry, type OutputInfo, type OutputReply, type Tip, isUnspentAs } from "./api.js";
import type { Hex } from "./codec.js";
import { check } from "./error.js";
import type { Journal, PaymentRecord } from "./journal.js";
import type { Network } from "./network.js";
import { type Node, Refusal } from "./nodes.js";
import { decodePayment, paymentId } from "./payment.js";
import { STALE_MS, seemsStalled } from "./staleness.js";
import type { Baton, Standing } from "./standing.js";

/** Most checks find a payment or two since the last. */
const FIRST_PAGE = 16;
const PAGE = 1_000;

/** What else a node must say, before its history is read. Its reads never go backward, so the history is no older. */
export interface Also {
  /** No baton guards the next payment, so the history alone must. All the nodes are then read, back to where they all last were. */
  isThorough?: boolean;
  /** It must have a ledger that closed after this time. */
  closedAfterMs?: number;
  /** It is to list the oldest unspent outputs of this asset. */
  oldestOf?: number | undefined;
  /** It is to say which of these are gone. They are by asset. */
  batons?: Record<number, Baton>;
}

export interface Findings {
  asOf: number;
  /** A receipt or a second node shows that there is such a ledger, or the wallet has no second node. */
  isBorneOut: boolean;
  /** Payments that spent the key's money and are not in the journal: the newest, and at most a page of them. */
  unrecorded: Hex[];
  oldest: OutputInfo[];
  /** The batons that are spent, or that a node had made up. */
  goneBatons: Baton["coin"][];
  /** The node has forgotten a time in which the key may have paid, or its history does not add up to the key's balances. */
  isPartial: boolean;
  /** The wallet has several nodes, and each has shown a whole history with nothing unrecorded. */
  isUnanimous: boolean;
}

/** `provedIn` is the ledger of the first of `unrecorded`, if a receipt proves it. */
type Reading = Pick<Findings, "asOf" | "unrecorded" | "isPartial"> & { provedIn?: number | undefined };

type Listing = Reading & { oldest: OutputInfo[]; url: string };

const isClean = ({ isPartial, unrecorded }: Reading) => !isPartial && unrecorded.length === 0;

/** Of several nodes' readings, the highest counts. A payment that no receipt proves may be made up. */
const rankOf = (it: Reading) => (it.provedIn ? 3 : isClean(it) ? 2 : Math.min(1, it.unrecorded.length));

interface Held {
  as_of: number;
  balances: { asset: number; amount: string }[];
}

interface Page {
  as_of: number;
  entries: HistoryEntry[];
  more: boolean;
}

function unlessForgotten<T>(reply: Promise<T>): Promise<T | undefined> {
  return reply.catch((error) =>
    error instanceof Refusal && error.code === "no_index" ? undefined : Promise.reject(error),
  );
}

export class History {
  /** The ids of all records, read when first needed. Version 0.1.0 kept no confirmations by id. */
  #allIds: Set<Hex> | undefined;

  constructor(
    private readonly network: Network,
    private readonly owner: string,
    private readonly journal: Journal,
    private readonly standing: Standing,
    /** The key has signed nothing before this time. */
    private readonly keyMadeMs?: number,
  ) {}

  /** Reads back to the ledger up to which the journal was last checked, so a stranger's dust is not read again and again. */
  async examine(also: Also): Promise<Findings> {
    const { chain } = this.network.notary;
    for (;;) {
      const crossings = await chain.crossings();
      this.standing.cross(crossings);
      const found = await this.#examineOnce(also);
      // A node may have shown a restart meanwhile, and then the reading did not go back far enough.
      if (`${await chain.crossings()}` === `${crossings}`) return found;
    }
  }

  async #examineOnce({ isThorough, closedAfterMs, oldestOf, batons = {} }: Also): Promise<Findings> {
    const { nodes, notary } = this.network;
    const [base, since] = [`/v1/addresses/${this.owner}`, isThorough ? this.standing.witnessed : this.standing.checked];
    const read = async (node: Node) => {
      await notary.chain.admitQuickly(node);
      if (isThorough) await notary.chain.noteRestartsAt(node);
      if (closedAfterMs) {
        check((await node.get<Tip>("/v1/network")).close_time_ms > closedAfterMs, "unavailable", "it lags");
      }
      const listing = `${base}/outputs?asset=${oldestOf}&limit=${PAGE}`;
      const oldest = oldestOf === undefined ? [] : (await node.get<{ outputs: OutputInfo[] }>(listing)).outputs;
      const goneBatons = await this.#goneAmong(node, batons);
      const found = await this.#read(node, since);
      check(Number.isSafeInteger(found.asOf), "unproved", "its history names no ledger");
      return { ...found, oldest, goneBatons, url: node.url };
    };
    const first = await nodes.ask(read);
    const suffices = first.provedIn || (!isThorough && first.unrecorded.length === 0);
    const others = suffices ? [] : await nodes.askAll(notary.witnesses - 1, read, first.url);
    const [best, ...rest] = await this.#withoutStalled([first, ...others]);
    const clean = [first, ...others].filter(isClean).length;
    // A ledger that one node makes up must not hide the history up to there.
    const borneOut = [...rest.map(({ asOf }) => Math.max(since, asOf)), ...(best.provedIn ? [best.provedIn] : [])];
    return {
      ...best,
      asOf: borneOut.length > 0 ? Math.min(best.asOf, Math.max(...borneOut)) : best.asOf,
      isBorneOut: borneOut.length > 0 || nodes.round().length === 1,
      isUnanimous: clean > 1 && clean === nodes.round().length,
    };
  }

  /**
   * The readings that count, with the best first. A node that is stalled shows a clean history, lists none of the key's newer
   * money, and what it does list may be spent.
   */
  async #withoutStalled<T extends Listing>(all: T[]): Promise<[T, ...T[]]> {
    const [best, ...others] = [...all].sort((one, other) => rankOf(other) - rankOf(one)) as [T, ...T[]];
    const later = others.filter(({ asOf }) => asOf > best.asOf);
    const differs = ({ oldest }: T) => oldest[0]?.number !== best.oldest[0]?.number;
    const listing = later.find((it) => isClean(it) && it.oldest.length > 0 && differs(it));
    if (listing && best.oldest.length === 0) return [{ ...best, oldest: listing.oldest }, ...others];
    const areWitnesses = later.length >= this.network.notary.witnesses;
    // One node's word that there is nothing will do only if no other contradicts it. Witnesses outweigh all that are stalled.
    const isEmpty =
      later.some(isClean) && (areWitnesses ? later : others).every((it) => it.oldest.length === 0 && differs(it));
    const isOutweighed = areWitnesses && !later.some(isClean);
    const isDoubted = isClean(best) && (listing || isEmpty || isOutweighed);
    if (!isDoubted || !(await this.#isStalled(best, later))) return [best, ...others];
    this.network.nodes.prefer((listing ?? later[0]!).url);
    return isOutweighed ? this.#withoutStalled(later) : [{ ...best, oldest: listing?.oldest ?? [] }, ...others];
  }

  /** By this machine's clock, or by the seals of a later ledger, since that clock may be slow. */
  async #isStalled({ url }: Listing, later: Listing[]): Promise<boolean> {
    const { nodes, notary } = this.network;
    const nodeAt = (url: string) => nodes.round().find((it) => it.url === url)!;
    const tip = await nodeAt(url)
      .get<Tip>("/v1/network")
      .catch(() => undefined);
    if (!tip) return false;
    if (seemsStalled(tip)) return true;
    const provedMs = await nodes.askAll(later.length, (node) => notary.provedTimeMs(node), url);
    return provedMs.some((ms) => ms - tip.close_time_ms > STALE_MS);
  }

  /** Takes the history up to those findings for known. */
  note(found: Findings, { isThorough }: Also): void {
    const { asOf, isPartial, isBorneOut } = found;
    // It may go down, so that a ledger which a node made up does not hide the history for ever.
    this.standing.checked = asOf;
    // A `resume` must take effect, even if only one node answers.
    if (isThorough && (isBorneOut || !isClean(found))) this.standing.witnessed = asOf;
    this.standing.hasGap = !isThorough && (this.standing.hasGap || isPartial);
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

  /** Reads the entries after the ledger `since`, as far as the node remembers them. */
  async #read(node: Node, since: number): Promise<Reading> {
    const [base, isNew] = [`/v1/addresses/${this.owner}`, (entry: HistoryEntry) => entry.ledger > since];
    let held = since === 0 ? await node.get<Held>(`${base}/balances`) : undefined;
    // What the key held, less what the entries so far account for.
    const unexplained = new Map(held?.balances.map(({ asset, amount }) => [asset, BigInt(amount)]));
    let asOf: number | undefined;
    for (let query = `limit=${FIRST_PAGE}`, hasPaid = false; ;) {
      const page = await unlessForgotten(node.get<Page>(`${base}/history?${query}`));
      asOf ??= page ? Number(page.as_of) : held && Number(held.as_of);
      if (asOf === undefined) {
        // This gives the ledger that the next try reflects. A node that keeps no indexes at all refuses it too.
        held = { ...(await node.get<Held>(`${base}/balances`)) };
        continue;
      }
      if (!page) return { asOf, unrecorded: [], isPartial: !(await this.#remembersEnough(node, hasPaid)) };
      const spends = page.entries.filter((it) => isNew(it) && it.movements.some(({ spent }) => BigInt(spent) > 0n));
      hasPaid ||= spends.length > 0;
      const unrecorded = await this.#lacking(spends.flatMap(({ payment }) => payment ?? []));
      const lost = spends.find(({ payment }) => payment === unrecorded[0]);
      if (lost) {
        const proof = await this.network.notary.anyReceipt(node, lost.payment!, lost.ledger).catch(() => undefined);
        const provedIn = proof?.payment.signers.includes(this.owner) ? proof.receipt.header.sequence : undefined;
        return { asOf, unrecorded, isPartial: false, provedIn };
      }
      const counted = page.entries.filter((it) => held && it.ledger <= held.as_of);
      for (const { asset, received, spent } of counted.flatMap((it) => it.movements)) {
        unexplained.set(asset, (unexplained.get(asset) ?? 0n) - BigInt(received) + BigInt(spent));
      }
      const last = page.entries.at(-1);
      if (!page.more || !last || !isNew(last)) {
        return {
          asOf,
          unrecorded,
          isPartial: since === 0 && [...unexplained.values()].some((amount) => amount !== 0n),
        };
      }
      query = `cursor=${last.cursor}&limit=${PAGE}`;
    }
  }

  /**
   * Whether a node that has forgotten old ledgers has all those in which a lost payment could be. `hasPaid` says that it shows
   * a payment which the journal has, so that a journal which was never checked is no older than that.
   */
  async #remembersEnough(node: Node, hasPaid: boolean): Promise<boolean> {
    const [{ checked, witnessed, hasGap }, madeMs] = [this.standing, this.keyMadeMs];
    const known = hasGap ? witnessed : checked;
    if (known === 0 && (hasPaid || madeMs === undefined)) return hasPaid;
    const probe =
      known === 0 ? `statement?from_ms=${madeMs}&to_ms=${madeMs}` : `history?order=oldest&cursor=${known}-0&limit=1`;
    const reply = node.request(`/v1/addresses/${this.owner}/${probe}`, (reply) => reply.arrayBuffer());
    return Boolean(await unlessForgotten(reply));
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
