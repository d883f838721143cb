// A restart can give up the ledger that added an asset. Its number then goes to the next asset that is added.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";

test("a wallet pays in the asset that it was told, though a restart has given that code another number", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const issuer = (await it.ok("key show wallet/keys/mint.json")).trim();
  const saved = `wallet/${it.network}.rulebook.json`;
  async function add(code, signers) {
    await it.propose("a", `--add-asset ${code} --decimals 2 --issuer ${issuer} --key wallet/keys/mint.json --restarts-in wallet`, { signers });
    for (const step of [`draft issue treasury 1000 ${code} --signers mint`, "sign payment.json mint", "send payment.json"]) await it.ok(`wallet ${step}`);
  }
  const restart = await backUp(it);
  await add("UGX", ["a", "b", "c"]);
  const lost = it.read(saved);
  await restart();
  await eventually("the restart is in force", async () => (await it.get("a-1", "/v1/trust/map")).map?.firms.length === 2);
  for (const code of ["EUR", "UGX"]) await add(code, STAYING.map((name) => name[0]));

  // As in a wallet that has not been used since.
  it.write(saved, lost);
  await it.ok("wallet new shop");
  await it.ok("wallet pay treasury shop 500 UGX");
  it.write(saved, "");
  assert.deepEqual(JSON.parse(await it.ok("wallet --json balance shop")).balances.map(({ asset }) => asset), ["UGX"]);
});
