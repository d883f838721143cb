// Amounts as people write them. No floating point is involved, and nothing is ever rounded.

import { check } from "./error.js";

export function parseAmount(text: string, decimals: number): bigint {
  const [, whole, fraction = ""] = /^(\d+)(?:\.(\d+))?$/.exec(text) ?? [];
  check(whole, "malformed", `"${text}" is not an amount; write it like 12 or 12.50`);
  check(
    /^0*$/.test(fraction.slice(decimals)),
    "malformed",
    `${text} has more than ${decimals} decimals; round it first`,
  );
  return BigInt(whole + fraction.slice(0, decimals).padEnd(decimals, "0"));
}

export function formatAmount(units: bigint, decimals: number): string {
  if (units < 0n) return `-${formatAmount(-units, decimals)}`;
  const digits = units.toString().padStart(decimals + 1, "0");
  return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
}

export function sum(items: readonly { amount: bigint }[]): bigint {
  return items.reduce((total, item) => total + item.amount, 0n);
}
