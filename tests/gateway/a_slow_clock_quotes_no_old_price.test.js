// Bug 1702. To a slow clock an old ledger seems new, so a desk does not take its word that no change of price can be missing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { slowClock } from "../slow_clock.js";
import { Firm } from "./firms.js";
import { relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { cloneOf } from "./setbacks.js";

test("a copy that lags and has a slow clock quotes no price whose change has been answered", { timeout: 600_000 }, async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const link = await relayTo(site, network.nodes[0].api);
  const north = new Firm(site, network, "north", sqliteFile(site, "north"));
  const south = new Firm(site, network, "south", sqliteFile(site, "south"), { remittances: 'desk_customer = "desk"' });
  await south.setUp([north]);
  const copy = await cloneOf(south, "copy", [link.url]);
  copy.gateways[0].options.env = { ...process.env, ...(await slowClock(site, 4)) };
  copy.gateways[0].start();
  await Promise.all([copy.ready(), north.setUp([copy])]);
  const setRate = (rate) => eventually("the rate is set", () => south.call("PUT", "/v1/rates/USD/KES", { rate }));
  const quote = async () => (await north.settle("/v1/quotes", { amount: "1", asset: "USD", payee_asset: "KES", desk: "south" })).rate;

  await setRate("130");
  assert.equal(await quote(), "130");
  const release = link.hold();
  await setRate("100");
  // A copy that answers without its ledgers has a second to do so. One that waits for them is right however long this takes.
  const [rate] = await Promise.all([quote(), sleep(1_000).then(release)]);
  assert.equal(rate, "100");
});
