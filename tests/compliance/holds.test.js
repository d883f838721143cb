// Screening, as docs/compliance.md describes it.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firm } from "../gateway/firms.js";
import { Site, startNetwork, startPostgres } from "../gateway/processes.js";

test("a remittance that the payee's firm refuses is never signed", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  const firms = await Promise.all(["north", "east"].map(async (name) => new Firm(site, network, name, await startPostgres(site, `${name}-postgres`), { screens: name === "east" })));
  const [north, east] = firms;
  await Promise.all(firms.map((firm) => firm.setUp(firms)));
  await Promise.all([north.addCustomer("ann", {}, { USD: "10" }), east.addCustomer("bea")]);
  east.receiver.answer = () => 403;
  const { code, unpaid } = await north.settle("/v1/remittances", { from: "ann", firm: "east", to: "bea", amount: "1", asset: "USD" });
  assert.deepEqual([code, unpaid], ["declined", true]);
});
