// A wallet's outputs of one asset: which to spend, and into how many pieces to cut the change.
//
// Change can be spent only once it is confirmed, so a wallet can have no more payments in flight than it has outputs.
// The purse aims at twice as many outputs as it has payments in flight or waiting. Short of that, each payment cuts
// its change into more pieces; well above it, each sweeps up small outputs.

import { sum } from "./amount.js";

const MAX_POOL = 8_192;
const MIN_POOL = 8;
const MAX_COINS = 65_536;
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

export interface Need {
  spend: bigint;
  /** The least change that must come back. */
  keep: bigint;
  maxInputs: number;
  maxChange: number;
  /** How many payments are waiting for outputs, this one included. */
  waiting: number;
}

export type Choice =
  | ({ kind: "spend" } & Reservation)
  /** The amount needs too many inputs, so these are to become one output first. */
  | ({ kind: "merge" } & Reservation)
  /** There will be enough when change comes back. */
  | { kind: "wait" }
  | { kind: "short"; available: bigint };

export class Purse {
  /** Largest first, which keeps the pieces about even, and so all of them useful. */
  #free: Coin[] = [];
  readonly #reserved = new Set<number>();
  readonly #spent = new Set<number>();
  #inFlight = 0;
  #returning = { count: 0, amount: 0n };
  #rush = { demand: 0, atMs: 0 };

  forgetFree(): void {
    this.#free = [];
  }

  add(coins: Coin[]): void {
    for (const coin of coins.filter(({ number }) => !this.#reserved.has(number) && !this.#spent.has(number))) {
      const place = this.#placeOf(coin);
      if (this.#free[place]?.number !== coin.number) this.#free.splice(place, 0, coin);
    }
    this.#free.splice(MAX_COINS);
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

  holds(number: number): boolean {
    return this.#reserved.has(number) || this.#free.some((coin) => coin.number === number);
  }

  choose(need: Need, nowMs: number): Choice {
    let [count, total] = [0, 0n];
    while (total < need.spend + need.keep) {
      const coin = this.#free[count++];
      if (!coin) {
        const available = total + this.#returning.amount;
        return available >= need.spend + need.keep ? { kind: "wait" } : { kind: "short", available };
      }
      total += coin.amount;
    }
    if (count > need.maxInputs) {
      const coins = this.#free.slice(0, need.maxInputs);
      return { kind: "merge", coins, change: [sum(coins)] };
    }
    const demand = this.#inFlight + need.waiting;
    if (demand >= this.#rush.demand || nowMs > this.#rush.atMs + RUSH_MEMORY_MS) this.#rush = { demand, atMs: nowMs };
    const left = this.#free.length - count;
    const surplus = left + this.#returning.count + 1 - Math.max(MIN_POOL, 4 * this.#rush.demand);
    const swept = Math.max(0, Math.min(surplus, MAX_SWEPT, need.maxInputs - count, left));
    const coins = [...this.#free.slice(0, count), ...this.#free.slice(this.#free.length - swept)];

    const useful = Math.max(0, this.#placeOf({ amount: need.spend, number: Infinity }) - coins.length);
    const lack = Math.max(0, Math.min(MAX_POOL, 2 * demand - 1) - useful - this.#returning.count - 1);
    const wanted = Math.min(need.maxChange, 1 + Math.ceil(lack / (useful + 1)));
    return { kind: "spend", coins, change: cut(sum(coins) - need.spend, wanted, need.spend) };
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
