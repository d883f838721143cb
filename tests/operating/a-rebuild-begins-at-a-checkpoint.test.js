// docs/gateway/running.md: after a restart of the network, `rebuild --from` takes a checkpoint of a ledger that was kept, and no other.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firms, allNeed, eventually } from "./firms.js";
import { STAYING, backUp } from "./going_back.js";

test("a rebuild from a checkpoint lists what was lost since, and refuses one of a lost ledger", async (t) => {
  const it = await Firms.found(t, allNeed(3, ["a", "b", "c", "d"]));
  const gateway = await it.openGateway("a", STAYING);
  const checkpoint = async () => (await it.ok("gateway checkpoint gw/gateway.toml checkpoints")).trim();
  await Promise.all([gateway.addCustomer("shop"), gateway.deposit(10)]);
  await eventually("the deposit is credited", gateway.balance);
  const kept = await gateway.pay("kept", "maria", "shop", "1");
  const before = await checkpoint();

  const restart = await backUp(it);
  const lost = await gateway.pay("lost", "maria", "shop", "2");
  await gateway.addCustomer("shop", { accepts_remittances: false });
  const after = await checkpoint();
  await restart();
  await it.stop("gateway");

  assert.match((await it.run(`gateway rebuild gw/gateway.toml --from ${after}`)).all, /as they were, since the network lacks the checkpoint's ledger/);
  const { code, out, all } = await it.run(`gateway rebuild gw/gateway.toml --from ${before}`);
  assert.equal(code, 0, all);
  assert.match(all, /Proved \d+ of \d+ ledgers[^]*Loaded \d+ of \d+ rows[^]*Posted \d+ of \d+ ledgers/);
  assert.deepEqual(out.trim().split("\n").map((line) => JSON.parse(line)).map((line) => line.payment ?? line.customer.id), [lost.id, "shop"]);
  it.start("gateway");
  assert.deepEqual(await gateway.pay("kept", "maria", "shop", "1"), kept);
  assert.deepEqual([await gateway.balance(), (await gateway.call("/v1/customers/shop")).accepts_remittances], ["9.00", false]);
});
