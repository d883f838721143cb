// A copy on another database names none of a busy gateway's appends, so the ledger keeps its own out.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { cloneOf } from "./setbacks.js";

knownBug(1782, test, { racy: true })("a desk's copy gives quotes beside a busy gateway", { timeout: 600_000 }, async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const north = new Firm(site, network, "north", sqliteFile(site, "north"));
  const south = new Firm(site, network, "south", sqliteFile(site, "south"), { remittances: 'desk_customer = "desk"' });
  await south.setUp([north]);
  await Promise.all([south.addCustomer("ann", {}, { USD: "1000" }), south.addCustomer("bea")]);
  await eventually("the rate is set", () => south.call("PUT", "/v1/rates/USD/KES", { rate: "100" }));
  const link = await relayTo(site, network.nodes[0].api);
  const copy = await cloneOf(south, "copy", [link.url]);
  copy.gateways[0].start();
  await Promise.all([copy.ready(), north.setUp([copy])]);
  const quote = async () => (await north.send("POST", "/v1/quotes", { amount: "1", asset: "USD", payee_asset: "KES", desk: "south" })).body;
  await eventually("the copy quotes while the other rests", async () => (await quote()).rate);

  // On loopback a ledger closes before the next append leaves. So the copy hears its node as late as one in another region would.
  let isBusy = true;
  const repeat = async (step) => {
    for (;;) if (await step().then(() => !isBusy)) return;
  };
  const pay = () => south.send("POST", "/v1/payments", { from: "ann", to: "bea", amount: "0.01", asset: "USD" }, { key: crypto.randomUUID() });
  const lag = () => sleep(200).then(link.hold());
  const load = Promise.all([pay, pay, pay, lag].map(repeat));
  try {
    for (let round = 0; round < 5; round++) assert.equal((await sleep(1_100).then(quote)).code, undefined);
  } finally {
    isBusy = false;
    await load;
  }
});
