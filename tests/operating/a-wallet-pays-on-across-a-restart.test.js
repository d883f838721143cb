// docs/operating/restart.md promises that a wallet which lacks a restart can still pay.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Key, Network, Wallet } from "../../sdk/dist/src/index.js";
import { memoryJournal, order, program, slowClock } from "../wallets/users.js";
import { Firms, allNeed, eventually } from "./firms.js";

/** Longer than a wallet tries any read. */
const LEAST_HALT_MS = 11_000;

test("a wallet that was not given a restart", { timeout: 600_000 }, async (t) => {
  const it = await Firms.found(t, 42, allNeed(3, ["a", "b", "c", "d"]), { moreCharter: "max_lifetime_ms = 600000" });
  const shop = Key.generate().address;
  async function sdk(nodes) {
    const [key, network] = [Key.generate(), await Network.connect({ network: it.network, nodes: nodes.map(it.url), firm: "a" })];
    t.after(() => network.close());
    const wallet = await Wallet.open(network, key, memoryJournal());
    return { address: key.address, pay: (invoice) => wallet.pay(invoice, order(shop, 100n)).then(({ status }) => status, String) };
  }
  async function commandLine(nodes) {
    const own = (words) => `wallet --home ${nodes.join("+")} ${words}`;
    await it.ok(own(`connect ${nodes.map(it.url).join(" ")} --network ${it.network} --firm a`));
    const pay = async (invoice) => {
      const { code, all } = await it.run(own(`pay ann ${shop} 1 USD --idempotency-key ${invoice} --timeout 300`), 300_000);
      return code === 0 ? "confirmed" : all;
    };
    return { address: (await it.ok(own("new ann"))).trim(), pay };
  }
  const wallets = [];
  for (const nodes of [["a-1", "b-1"], ["a-1", "c-1"], ["a-1"]]) {
    for (const [kind, open] of Object.entries({ "the SDK": sdk, "`trellis wallet`": commandLine })) {
      const wallet = await open(nodes);
      await it.ok(`wallet issue mint ${wallet.address} 10 USD`);
      wallets.push({ ...wallet, name: `in ${kind}, with the nodes ${nodes.join(" and ")}` });
    }
  }
  for (const { pay } of wallets) assert.equal(await pay("before"), "confirmed");

  await it.kill("c-1", "d-1");
  const waiting = wallets.map(({ pay }) => pay("during"));
  await eventually("all have sent their payments", async () => (await it.info("a-1")).pending_payments >= wallets.length);
  await sleep(LEAST_HALT_MS);
  await it.restart("restart.json", ["a", "b"], ["c", "d"]);

  for (const [place, { name, pay }] of wallets.entries()) {
    await t.test(`confirms a payment that waited through the halt, and the next, ${name}`, async () => {
      assert.deepEqual([await waiting[place], await pay("after")], ["confirmed", "confirmed"]);
    });
  }

  await t.test("`trellis wallet` pays with a slow clock, whether or not it has the restart", async () => {
    const env = await slowClock(it, 86_400);
    for (const [home, payer] of Object.entries({ wallet: "treasury", "a-1": "ann" })) {
      const { code, all } = await program(["wallet", "--home", it.path(home), "pay", payer, shop, "1", "USD"], { env });
      assert.equal(code, 0, all);
    }
  });
});
