// What a wallet is asked to do.

import { sum } from "./amount.js";
import { type Hex, hash } from "./codec.js";
import { check } from "./error.js";
import { addressOf, keyOf } from "./keys.js";
import { MAX_PARTS, MAX_REFERENCE_BYTES, type Output } from "./payment.js";

export interface Order {
  /** From `Network.asset`. */
  asset: number;
  /** Amounts are in the asset's smallest unit. All are paid, or none. */
  payees: { address: string; amount: bigint }[];
  /** Up to 64 bytes. Anyone who reads the ledger can see it. */
  reference?: string;
}

export function outputsOf({ asset, payees }: Order): Output[] {
  check(payees.length > 0 && payees.length < MAX_PARTS, "malformed", "an order has 1 to 254 payees");
  const outputs = payees.map(({ address, amount }) => ({ owner: addressOf(keyOf(address)), asset, amount }));
  const isInRange = outputs.every(({ amount }) => amount > 0n) && sum(outputs) < 2n ** 64n;
  check(isInRange, "malformed", "every amount must be above zero, and their total below 2^64");
  return outputs;
}

export function referenceOf(order: Order): Uint8Array {
  const bytes = new TextEncoder().encode(order.reference);
  check(bytes.length <= MAX_REFERENCE_BYTES, "malformed", `a reference has at most ${MAX_REFERENCE_BYTES} bytes`);
  return bytes;
}

export function describe({ owner, asset, amount }: Output): string {
  return `${amount} of asset ${asset} to ${owner}`;
}

/** Equal for equal requests. Making it checks the orders. */
export function fingerprint(context: string[], orders: Order[]): Hex {
  const parts = orders.map((order) => [outputsOf(order).map(describe), [...referenceOf(order)]]);
  return hash("sdk-request", new TextEncoder().encode(JSON.stringify([context, parts])));
}
