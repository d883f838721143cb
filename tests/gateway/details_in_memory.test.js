// A gateway answers from the details that it has in memory, but never once they are erased.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

test("neither twin shows a remittance's details from memory after an erasure at one", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const north = new Firm(site, network, "north", sqliteFile(site, "north"), { gateways: 2 });
  const east = new Firm(site, network, "east", sqliteFile(site, "east"));
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  await Promise.all([north.addCustomer("ann", { name: "Ann Ames" }, { USD: "10" }), east.addCustomer("eve", { name: "Eve East" })]);
  const { id } = await north.settle("/v1/remittances", { from: "ann", firm: "east", to: "eve", amount: "1", asset: "USD" });
  const showHer = () => Promise.all([0, 1].map(async (gateway) => /Ann Ames/.test(JSON.stringify(await north.call("GET", `/v1/payments/${id}`, undefined, { gateway })))));
  assert.deepEqual(await showHer(), [true, true]);

  await eventually("both have them in memory", async () => {
    // A gateway keeps nothing until a ledger has been saved since it last started from the database.
    await north.settle("/v1/payments", { from: "ann", to: "ann", amount: "1", asset: "USD" });
    await showHer();
    await north.database.execute("UPDATE personal_details SET details = details || ' '");
    const shown = await showHer();
    await north.database.execute("UPDATE personal_details SET details = rtrim(details)");
    return shown.every(Boolean);
  });

  await eventually("she is erased", () => north.call("POST", "/v1/customers/ann/erasure", {}));
  assert.deepEqual(await showHer(), [false, false]);
});
