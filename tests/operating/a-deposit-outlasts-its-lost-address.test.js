// docs/gateway/running.md: payers keep an address that a restart of the network has given up. Here no rebuild tells the books of it.

import assert from "node:assert/strict";
import { readdirSync, rmSync } from "node:fs";
import { test } from "node:test";

import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";

test("books that begin again with an empty database credit a deposit to an address that was given up", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const gateway = await it.openGateway("a", STAYING);
  const restart = await backUp(it);
  const { address } = await gateway.addCustomer("gus");
  await restart();
  await it.ok(`wallet pay treasury ${address} 21 USD`);
  await it.stop("gateway");
  for (const name of readdirSync(it.path("gw")).filter((name) => name.startsWith("books.sqlite"))) rmSync(it.path(`gw/${name}`));
  it.start("gateway");
  assert.equal((await gateway.addCustomer("gus")).address, address);
  await eventually("gus has the deposit", async () => (await gateway.call("/v1/customers/gus/balances")).balances?.[0]?.amount === "21.00");
});
