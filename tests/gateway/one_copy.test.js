// A gateway puts each append in the ledger once, and downloads each ledger about once, also while links are full.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm, http } from "./firms.js";
import { LyingNode } from "./lying_node.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

// Needs a calm disk: a second copy leaves if no proposal has listed the first within 0.7 s.

let site, network;
before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
});
after(() => site?.close());

/** A firm whose gateway reaches three nodes through fronts. */
async function firmBehindFronts(t, folder) {
  const fronts = await Promise.all(network.nodes.slice(0, 3).map((node) => LyingNode.before(site, node)));
  const firm = new Firm(site, network, "north", sqliteFile(site, folder), { folder, nodes: fronts.map(({ url }) => url) });
  await firm.setUp([]);
  await firm.addCustomer("ann", {}, { USD: "10" });
  t.after(() => firm.gateways[0].kill());
  const pay = () => firm.settle("/v1/payments", { from: "ann", to: "ann", amount: "0.01", asset: "USD" });
  return { firm, fronts, pay };
}

/** Counts the requests for a route at all the fronts, from now on. */
function count(fronts, route) {
  const urls = [];
  for (const front of fronts) front.lie = { ...front.lie, unasked: { ...front.lie.unasked, [route]: (url) => void urls.push(url) } };
  return urls;
}

test("among honest nodes, an append goes to one of them", async (t) => {
  const { fronts, pay } = await firmBehindFronts(t, "honest");
  const offers = count(fronts, "submissions");
  for (let paid = 0; paid < 40; paid++) await pay();
  assert.ok(offers.length <= 50, `40 appends took ${offers.length} requests`);
});

test("nodes of an earlier version can be no lookouts, so one of them that drops appends is met with a second copy", async (t) => {
  const { firm, fronts, pay } = await firmBehindFronts(t, "earlier");
  const progress = () => ({ status: 404, body: { code: "not_found", message: "there is no such route", retry: false } });
  for (const front of fronts) front.lie = { unasked: { progress } };
  const pending = { index: 0, answer: { id: "00".repeat(32), as_of: 1, status: "pending" } };
  let dropped = 0;
  fronts[0].lie.unasked.submissions = () => (dropped++, { status: 200, body: pending });
  const resent = async () => (await firm.call("GET", "/metrics")).match(/payments_resent_total (\d+)/)[1];
  const before = await resent();
  await eventually("it has dropped five", async () => (await pay()).status === "confirmed" && dropped >= 5);
  assert.equal(await resent(), before);
});

test("a node says of at most 256 appends how far they have come", async () => {
  const ask = (count) => http(`${network.nodes[0].api}/v1/appends/progress`, { method: "POST", body: { ids: Array(count).fill("11".repeat(32)) } });
  assert.deepEqual((await ask(256)).body.progress, Array(256).fill("unseen"));
  assert.equal((await ask(257)).body.code, "too_large");
});

test("while every node's link is too slow for the ledgers, the gateway downloads few of them twice", async (t) => {
  const { firm, fronts } = await firmBehindFronts(t, "slow");
  const address = await firm.addCustomer("bob");
  for (const front of fronts) {
    let link = Promise.resolve();
    front.lie = { raw: () => (link = link.then(() => sleep(250))) };
  }
  const downloads = count(fronts, "raw");
  while (new Set(downloads).size < 100) await firm.deposit(address, "0.01", "USD");
  t.diagnostic(`100 ledgers took ${downloads.length} downloads`);
  assert.ok(downloads.length < 170, `100 ledgers took ${downloads.length} downloads`);
});
