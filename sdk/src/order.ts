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

/**
 * An order as it stood when it was given. A caller may change its own object while the wallet waits, so each public method
 * makes one of these before its first `await`, and passes on nothing else.
 */
export interface Terms {
  readonly asset: number;
  readonly outputs: Output[];
  readonly reference: Uint8Array;
}

export function termsOf({ asset, payees, reference }: Order): Terms {
  checkAsset(asset);
  check(payees.length > 0 && payees.length < MAX_PARTS, "malformed", "an order has 1 to 254 payees");
  const outputs = payees.map(({ address, amount }) => ({ owner: addressOf(keyOf(address)), asset, amount }));
  const isInRange =
    outputs.every(({ amount }) => typeof amount === "bigint" && amount > 0n) && sum(outputs) < 2n ** 64n;
  check(isInRange, "malformed", "every amount must be a bigint above zero, and their total below 2^64");
  const bytes = new TextEncoder().encode(reference ?? "");
  check(bytes.length <= MAX_REFERENCE_BYTES, "malformed", `a reference has at most ${MAX_REFERENCE_BYTES} bytes`);
  return { asset, outputs, reference: bytes };
}

export function checkAsset(asset: number): void {
  check(Number.isInteger(asset), "malformed", "an asset is named by its number, which `Network.asset` gives");
}

export function describe({ owner, asset, amount }: Output): string {
  return `${amount} of asset ${asset} to ${owner}`;
}

/** Equal for equal requests. */
export function fingerprint(context: string[], orders: Terms[]): Hex {
  const parts = orders.map(({ outputs, reference }) => [outputs.map(describe), [...reference]]);
  return hash("sdk-request", new TextEncoder().encode(JSON.stringify([context, parts])));
}
