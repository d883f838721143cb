// Bug 1420. A desk whose last ledger is over a second old waits for a new one before it quotes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

// Needs a calm disk: no comparison lasts longer than 5 s.

test("the better desk wins, though it waits over a second for a ledger that the sender's firm lacks too", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const link = await relayTo(site, network.nodes[0].api);
  const create = (name, options) => new Firm(site, network, name, sqliteFile(site, name), options);
  const [desk, late] = [{ remittances: 'desk_customer = "desk"' }, { nodes: [link.url] }];
  const [north, east, south] = [create("north", late), create("east", desk), create("south", { ...desk, ...late })];
  await Promise.all([north.setUp([east, south]), east.setUp([north]), south.setUp([north])]);
  for (const [firm, rate] of [[east, "100"], [south, "120"]]) await firm.call("PUT", "/v1/rates/USD/KES", { rate });
  await eventually("north has both prices", async () => (await north.call("GET", "/v1/desks")).desks.flatMap(({ rates }) => rates).length === 2);

  const release = link.hold();
  await sleep(1_000);
  const [{ received_amount }] = await Promise.all([north.call("POST", "/v1/quotes", { amount: "1", asset: "USD", payee_asset: "KES" }), sleep(1_500).then(release)]);
  assert.equal(received_amount, "120.00");
});
