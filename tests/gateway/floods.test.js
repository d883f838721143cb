// The books have a flood of dust only by its payments' ids, so a gateway that is restarted must download it again.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { LIES, LyingNode } from "./lying_node.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

const [PAYMENTS, OUTPUTS] = [100, 250];

test("a flood that waits when its gateway is killed is credited once, though the first node lies about it", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const [[node], database] = [network.nodes, sqliteFile(site, "north")];
  const liar = await LyingNode.before(site, node);
  const firm = new Firm(site, network, "north", database, { nodes: [liar.url, node.api] });
  await firm.setUp([]);
  const [[gateway], ann] = [firm.gateways, bech32m.decodeToBytes(await firm.addCustomer("ann")).bytes];
  await gateway.kill();

  const payer = new DirectPayer(node.api, network.hash, randomBytes(32).toString("hex"));
  await network.issue(payer.address, `${(PAYMENTS * OUTPUTS) / 100}`, "USD");
  const watcher = network.nodes.filter(({ firm }) => firm === "north").at(-1);
  const funds = await eventually("the payer has its money", async () => (await http(`${watcher.api}/v1/addresses/${payer.address}/outputs`)).body.outputs[0]);
  const coins = await payer.share(funds.number, Array(PAYMENTS).fill(payer.owner), BigInt(OUTPUTS));
  await Promise.all(coins.map((coin) => payer.pay(coin, Array(OUTPUTS).fill([ann, 1n]))));

  // This keeps the gateway from crediting them before it is killed.
  await database.execute("CREATE TRIGGER held BEFORE DELETE ON deferred BEGIN SELECT RAISE(ABORT, 'not yet'); END");
  gateway.start();
  await eventually("some wait by their ids", async () => (await database.query("SELECT 1 FROM deferred WHERE payment = ''")).length);
  await gateway.kill();
  await database.execute("DROP TRIGGER held");
  liar.lie = LIES["other payments"];
  gateway.start();
  await firm.ready();
  await eventually("none waits", async () => (await firm.call("GET", "/v1/status")).pending_deposits === 0);
  assert.deepEqual(await firm.balances("ann"), { USD: ((PAYMENTS * OUTPUTS) / 100).toFixed(2) });
  assert.equal((await database.query("SELECT 1 FROM history")).length, PAYMENTS);
});
