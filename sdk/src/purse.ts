// A wallet's outputs of one asset: which to spend, and into how many pieces to cut the change.
//
// Change can be spent only once it is confirmed, so a wallet can have no more payments in flight than it has outputs.
// The purse aims at twice as many outputs as it has payments in flight or waiting. Short of that, each payment cuts
// its change into more pieces; well above it, each sweeps up small outputs.
//
// Strangers can send the wallet any number of tiny outputs. So the purse learns of outputs from the largest down, a page
// at a time and only as it needs them. Of the rest it knows the total.

import { sum } from "./amount.js";

const MAX_POOL = 8_192;
const MIN_POOL = 8;
/** How many spent numbers it remembers, to know a node's stale listing when it sees one. */
const MAX_REMEMBERED = 65_536;
const MAX_SWEPT = 64;
/** How long after a rush the outputs made for it are kept. */
const RUSH_MEMORY_MS = 60_000;

export interface Coin {
  number: number;
  amount: bigint;
}

/** Outputs set aside for one payment. */
export interface Reservation {
  coins: Coin[];
  change: bigint[];
}

/** The wallet's outputs that come after those listed so far. */
export interface Unlisted {
  total: bigint;
  /** None of them is larger than this. */
  largest: bigint;
}

export const NONE_UNLISTED: Unlisted = { total: 0n, largest: 0n };

export interface Need {
  spend: bigint;
  /** The least change that must come back. */
  keep: bigint;
  /** The network's least amount of an output. So change is at least this, or there is none. */
  least: bigint;
  maxInputs: number;
  maxChange: number;
  /** How many payments are waiting for outputs, this one included. */
  waiting: number;
  /** An output that must be among the inputs. */
  baton?: Coin | undefined;
}

/** What the inputs must come to, unless they are exact. */
export const totalOf = ({ spend, keep, least }: Need): bigint => spend + (keep > least ? keep : least);

const isExactly = (need: Need, inputs: bigint) => need.keep === 0n && inputs === need.spend;

export type Choice =
  | ({ kind: "spend" } & Reservation)
  /** The amount needs too many inputs, so these are to become one output first. */
  | ({ kind: "merge" } & Reservation)
  /** There will be enough when change comes back. */
  | { kind: "wait" }
  /** It needs the next page of the listing. */
  | { kind: "list_more" }
  | { kind: "short"; available: bigint };

export class Purse {
  unlisted = NONE_UNLISTED;
  /** Largest first, which keeps the pieces about even, and so all of them useful. */
  #free: Coin[] = [];
  readonly #reserved = new Set<number>();
  readonly #spent = new Set<number>();
  #inFlight = 0;
  #returning = { count: 0, amount: 0n };
  #rush = { demand: 0, atMs: 0 };

  forgetFree(): void {
    this.#free = [];
    this.unlisted = NONE_UNLISTED;
  }

  add(coins: Coin[]): void {
    for (const coin of coins.filter(({ number }) => !this.isTaken(number))) {
      const place = this.#placeOf(coin);
      if (this.#free[place]?.number !== coin.number) this.#free.splice(place, 0, coin);
    }
  }

  /** How many free coins come before `coin`. */
  #placeOf({ amount, number }: Coin): number {
    let [low, high] = [0, this.#free.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      const other = this.#free[middle]!;
      if (other.amount > amount || (other.amount === amount && other.number < number)) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  areFree(coins: Coin[]): boolean {
    return coins.every((coin) => this.#free[this.#placeOf(coin)]?.number === coin.number);
  }

  /** Whether it is reserved, or lately spent. */
  isTaken(number: number): boolean {
    return this.#reserved.has(number) || this.#spent.has(number);
  }

  isLatelySpent(number: number): boolean {
    return this.#spent.has(number);
  }

  /** Whether the listing should have had this output, and has not. */
  misses(coin: Coin): boolean {
    return this.#inFlight === 0 && coin.amount > this.unlisted.largest && !this.areFree([coin]);
  }

  get inFlight(): number {
    return this.#inFlight;
  }

  holds(number: number): boolean {
    return this.#reserved.has(number) || this.#free.some((coin) => coin.number === number);
  }

  /**
   * A baton below the least amount cannot come back as change by itself, so an order for all the rest must go without it. The
   * oldest larger output then stands in. Every payment with such a baton spends that too, so that any two conflict.
   */
  choose(need: Need, nowMs: number): Choice {
    const { baton, least } = need;
    if (!baton || baton.amount >= least) return this.#choose(need, nowMs);
    const [oldest] = this.#free.filter(({ amount }) => amount >= least).sort((a, b) => a.number - b.number);
    const choice = this.#choose(need, nowMs, oldest);
    return (choice.kind === "short" && oldest && this.spendSparing(baton, { ...need, baton: oldest }, nowMs)) || choice;
  }

  /** A choice to spend that leaves `spared` alone, if the free outputs allow one. */
  spendSparing(spared: Coin | undefined, need: Need, nowMs: number): Choice | undefined {
    const free = this.#free;
    this.#free = free.filter(({ number }) => number !== spared?.number);
    const choice = this.#choose(need, nowMs);
    this.#free = free;
    return choice.kind === "spend" ? choice : undefined;
  }

  /** It takes the baton first, and `also`. */
  #choose(need: Need, nowMs: number, also?: Coin): Choice {
    const { baton } = need;
    // A listing that lacks the baton may be stale or false, and one bad output among those swept up would fail the payment.
    const maySweep = !baton || this.areFree([baton]);
    if (baton) this.add([baton]);
    const required = [baton, also].filter((coin) => coin !== undefined);
    const isOptional = ({ number }: Coin) => required.every((coin) => coin.number !== number);
    const free = baton ? [...required, ...this.#free.filter(isOptional)] : this.#free;
    const [needed, demand] = [totalOf(need), this.#inFlight + need.waiting];
    // Outputs that exist already are better than splitting change to make more.
    if (this.unlisted.largest >= needed && this.#free.length < Math.min(MAX_POOL, 2 * demand))
      return { kind: "list_more" };
    const largest = free.slice(0, need.maxInputs);
    let [count, total] = [required.length, sum(required)];
    while (total < needed) {
      // Sweeping small outputs into an exact payment could leave too little change.
      if (isExactly(need, total)) return { kind: "spend", coins: largest.slice(0, count), change: [] };
      const coin = largest[count++];
      if (!coin) return this.#makeUp(need, largest);
      total += coin.amount;
    }
    if (demand >= this.#rush.demand || nowMs > this.#rush.atMs + RUSH_MEMORY_MS) this.#rush = { demand, atMs: nowMs };
    const left = free.length - count;
    const surplus = left + this.#returning.count + 1 - Math.max(MIN_POOL, 4 * this.#rush.demand);
    const swept = Math.max(0, Math.min(surplus, maySweep ? MAX_SWEPT : 0, need.maxInputs - count, left));
    const coins = [...free.slice(0, count), ...free.slice(free.length - swept)];

    const useful = Math.max(0, this.#placeOf({ amount: need.spend, number: Infinity }) - coins.length);
    const lack = Math.max(0, Math.min(MAX_POOL, 2 * demand - 1) - useful - this.#returning.count - 1);
    const wanted = Math.min(need.maxChange, 1 + Math.ceil(lack / (useful + 1)));
    return {
      kind: "spend",
      coins,
      change: cut(sum(coins) - need.spend, wanted, need.spend > need.least ? need.spend : need.least),
    };
  }

  /** What to do when the largest free outputs, as many as one payment can spend, come to too little. */
  #makeUp(need: Need, largest: Coin[]): Choice {
    const available = sum(this.#free) + this.#returning.amount + this.unlisted.total;
    const needed = isExactly(need, available) ? available : totalOf(need);
    const isFull = largest.length === need.maxInputs;
    const isAllDust = isFull && sum(largest) < need.least;
    if (isAllDust && this.#returning.count === 0) return { kind: "short", available: sum(largest) };
    if (available < needed) return { kind: "short", available };
    if (isAllDust || sum(largest) + this.#returning.amount >= needed) return { kind: "wait" };
    if (isFull) return { kind: "merge", coins: largest, change: [sum(largest)] };
    return { kind: "list_more" };
  }

  reserve({ coins, change }: Reservation): void {
    for (const coin of coins) {
      const place = this.#placeOf(coin);
      if (this.#free[place]?.number === coin.number) this.#free.splice(place, 1);
      this.#reserved.add(coin.number);
    }
    this.#count(change, 1);
  }

  /** Ends a reservation: with the outputs that came back, if its payment was confirmed. */
  settle({ coins, change }: Reservation, created?: Coin[]): void {
    this.#count(change, -1);
    for (const { number } of coins) {
      this.#reserved.delete(number);
      if (created) this.#spent.add(number);
      if (this.#spent.size > MAX_REMEMBERED) this.#spent.delete(this.#spent.values().next().value!);
    }
    this.add(created ?? coins);
  }

  #count(change: bigint[], sign: 1 | -1): void {
    this.#inFlight += sign;
    this.#returning.count += sign * change.length;
    for (const amount of change) this.#returning.amount += BigInt(sign) * amount;
  }
}

/** Up to `wanted` even pieces, none smaller than `least` unless there is only one. */
function cut(total: bigint, wanted: number, least: bigint): bigint[] {
  const length = total === 0n ? 0 : Math.max(1, Math.min(wanted, Number(total / least)));
  const pieces = BigInt(length);
  return Array.from({ length }, (_, piece) => total / pieces + (BigInt(piece) < total % pieces ? 1n : 0n));
}
