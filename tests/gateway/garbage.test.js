// Someone else has the account's signing key, and writes appends that hold no records while the gateway pays.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { Rival, bytes, u32 } from "./rival.js";
import { accountSecret } from "./seeds.js";
import { whileStopped } from "./setbacks.js";

let site, firm, thief;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  firm = new Firm(site, network, "north", sqliteFile(site, "north"));
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { USD: "10000" }), firm.addCustomer("shop")]);
  const { origin } = JSON.parse(await readFile(join(firm.dir, "certificate.json"))).account;
  thief = new Rival({ name: firm.name, tag: origin, seed: accountSecret(firm.dir), network: network.hash, nodes: [network.nodes[0].api] });
});
after(() => site?.close());

const noise = (length) => bytes(u32(length), randomBytes(length));
const alarms = async () => (await firm.call("GET", "/v1/status")).alarms;
const pay = (key) => firm.settle("/v1/payments", { from: "ann", to: "shop", amount: "1", asset: "USD" }, { key });

test("a node refuses an append that is cut short, runs on, or is too large", async () => {
  const refusals = [];
  for (const records of [noise(100).subarray(0, 50), bytes(noise(100), [0]), noise(65_200)]) {
    const { body } = await thief.submit(await thief.append([], records));
    refusals.push(body.rejection?.reason ?? body.code);
  }
  assert.deepEqual(refusals, ["bad_action", "bad_action", "malformed_payment"]);
});

test("each append that does not decrypt raises an alarm, and costs no payment or answer, also in rebuilt books", async () => {
  const [lengths, answers] = [[1, 16, 300, 50_000], new Map()];
  for (const length of lengths) {
    // The ledger takes only one of two appends that do not know of each other.
    await eventually("the thief's append is the first", async () => {
      const keys = Array.from({ length: 10 }, () => randomBytes(8).toString("hex"));
      const append = await thief.append([], noise(length));
      await Promise.all([thief.submit(append), ...keys.map(async (key) => answers.set(key, await pay(key)))]);
      const ended = () => thief.submit(append).then(({ body }) => body.status !== "pending" && body.status);
      return (await eventually("a ledger has decided it", ended)) === "confirmed";
    });
  }
  assert.deepEqual(new Set([...answers.values()].map(({ status }) => status)), new Set(["confirmed"]));
  const check = async () => {
    await eventually("each has its alarm", async () => (await alarms()) === lengths.length);
    assert.deepEqual(await Promise.all([...answers.keys()].map(pay)), [...answers.values()]);
    assert.deepEqual([await firm.balances("ann"), await firm.balances("shop")], [{ USD: `${10_000 - answers.size}.00` }, { USD: `${answers.size}.00` }]);
    const { stdout } = await trellis("gateway", "alarms", firm.config).then(assert.fail, (error) => error);
    assert.equal(stdout.match(/does not open this append's records/g).length, lengths.length);
    assert.deepEqual((await firm.reconcile()).differences, []);
  };
  await check();
  await whileStopped(firm, firm.database.empty);
  await firm.ready();
  await check();
});
