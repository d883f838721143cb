// A shop is paid 100,000 times. When each receipt stayed an output, one payment could spend only 127 of them (bug 130).

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { bech32m } from "@scure/base";

import { DirectPayer } from "./direct_payer.js";
import { Firm, http } from "./firms.js";
import { LIES, LyingNode } from "./lying_node.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

const [PAYMENTS, OUTPUTS] = [400, 250];
const TAKINGS = ((PAYMENTS * OUTPUTS) / 100).toFixed(2);

async function shopAndFlood(t) {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const [node, watcher] = network.nodes.filter(({ firm }) => firm === "north");
  const liar = await LyingNode.before(site, node);
  const firm = new Firm(site, network, "north", sqliteFile(site, "north"), { nodes: [liar.url, node.api] });
  await firm.setUp([]);
  const shop = bech32m.decodeToBytes(await firm.addCustomer("shop")).bytes;
  const payer = new DirectPayer(node.api, network.hash, randomBytes(32).toString("hex"));
  await network.issue(payer.address, TAKINGS, "USD");
  const outputsOfPayer = async () => (await http(`${watcher.api}/v1/addresses/${payer.address}/outputs`)).body.outputs;
  const funds = await eventually("the payer has its money", async () => (await outputsOfPayer())[0]);
  const coins = await payer.share(funds.number, Array(PAYMENTS).fill(payer.owner), BigInt(OUTPUTS));
  const flood = () => Promise.all(coins.map((coin) => payer.pay(coin, Array(OUTPUTS).fill([shop, 1n]))));
  async function withdrawAll() {
    await eventually("all is credited", async () => (await firm.balances("shop")).USD === TAKINGS);
    assert.equal((await firm.settle("/v1/payments", { from: "shop", to: payer.address, amount: TAKINGS, asset: "USD" })).status, "confirmed");
    const { amount } = await eventually("the wallet has it", async () => (await outputsOfPayer())[0]);
    assert.equal(Number(amount), PAYMENTS * OUTPUTS);
    assert.equal((await firm.call("GET", "/v1/status")).pending_deposits, 0);
    assert.equal((await firm.database.query("SELECT 1 FROM history WHERE customer = 'shop' AND kind = 'deposit'")).length, PAYMENTS);
  }
  return { firm, liar, flood, withdrawAll };
}

test("a shop withdraws 100,000 receipts in one payment, and other customers pay meanwhile", async (t) => {
  const { firm, flood, withdrawAll } = await shopAndFlood(t);
  await firm.addCustomer("ann", {}, { USD: "1" });
  let [isOver, waits] = [false, []];
  const withdrawn = flood().then(withdrawAll).finally(() => (isOver = true));
  while (!isOver) {
    const began = Date.now();
    assert.equal((await firm.call("POST", "/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "USD" }, { key: `k${waits.length}` })).status, "confirmed");
    waits.push(Date.now() - began);
  }
  await withdrawn;
  t.diagnostic(`the longest wait of ${waits.length} payments was ${Math.max(...waits)} ms`);
});

test("a flood is credited once, though its gateway is killed before it is swept, and the first node lies about it", async (t) => {
  const { firm, liar, flood, withdrawAll } = await shopAndFlood(t);
  const [gateway] = firm.gateways;
  await gateway.kill();
  await flood();
  // This keeps the gateway from posting a sweep before it is killed.
  await firm.database.execute("CREATE TRIGGER held BEFORE DELETE ON posted_deposits BEGIN SELECT RAISE(ABORT, 'not yet'); END");
  gateway.start();
  await eventually("some wait", async () => (await firm.call("GET", "/v1/status")).pending_deposits);
  await gateway.kill();
  await firm.database.execute("DROP TRIGGER held");
  liar.lie = LIES["other payments"];
  gateway.start();
  await withdrawAll();
});
