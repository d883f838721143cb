// A partner's gateway hangs for longer than a payment lasts, and then answers what it had been asked.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { Site, sqliteFile, startNetwork } from "./processes.js";

/** A gateway's payments last half of this. */
const LIFETIME_MS = 16_000;

let site, north, east;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site, { charter: { max_lifetime_ms: LIFETIME_MS } });
  north = new Firm(site, network, "north", sqliteFile(site, "north"));
  east = new Firm(site, network, "east", sqliteFile(site, "east"), { gateways: 2 });
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  await north.addCustomer("ann", {}, { USD: "10" });
  await east.addCustomer("bob");
});
after(() => site?.close());

const remit = (options) => north.settle("/v1/remittances", { from: "ann", firm: "east", to: "bob", amount: "1", asset: "USD", payee_asset: "USD" }, options);

test("a remittance is not signed with an expiry that a partner's delay has used up", async () => {
  assert.equal((await remit()).status, "confirmed");
  for (const gateway of east.gateways) gateway.signal("SIGSTOP");
  const answer = remit();
  await sleep(LIFETIME_MS / 2 + 1_000);
  for (const gateway of east.gateways) gateway.signal("SIGCONT");
  assert.equal((await answer).status, "confirmed");
  assert.equal((await north.balances("ann")).USD, "8.00");
});
