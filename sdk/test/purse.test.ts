// Choosing outputs under a least amount.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Purse } from "../src/purse.js";

function choose(amounts: number[], spend: bigint, least: bigint) {
  const purse = new Purse();
  purse.add(amounts.map((amount, number) => ({ number, amount: BigInt(amount) })));
  const choice = purse.choose({ spend, keep: 0n, least, maxInputs: 255, maxChange: 254, waiting: 50 }, 0);
  return choice.kind === "spend" ? choice.change : choice;
}

test("no change is below the least amount", () => {
  assert.deepEqual(choose([210, 190], 200n, 150n), [200n]);
  assert.deepEqual(choose([120, 80, 1, 1], 200n, 150n), []);
  assert.deepEqual(choose([210, 100], 200n, 150n), { kind: "short", available: 310n });
  assert.deepEqual(choose(Array(1_000).fill(1), 300n, 300n), { kind: "short", available: 255n });
});
