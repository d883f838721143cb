// Which requests pass the gateway's door. Its rule has tests of its own, on a clock that they set.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, sqliteFile, startNetwork } from "./processes.js";

let site, north;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  north = new Firm(site, network, "north", sqliteFile(site, "north"));
  await north.setUp([north]);
  await Promise.all([north.addCustomer("ann", {}, { USD: "10" }), north.addCustomer("bea")]);
});
after(() => site?.close());

/** How many payments, remittances and reads it has let in. */
async function admitted() {
  const text = await north.call("GET", "/metrics");
  const count = (kind) => text.match(new RegExp(`door_verdicts_total{kind="${kind}",verdict="admitted"} (\\d+)`))?.[1];
  return ["payment", "remittance", "read"].map((kind) => Number(count(kind) ?? 0));
}

test("each order and each read of a customer passes the door once, and strangers and staff take no place there", async () => {
  const before = await admitted();
  const payment = { from: "ann", to: "bea", amount: "1", asset: "USD" };
  const remittance = { ...payment, firm: "east" };
  await north.send("POST", "/v1/payments", payment, { key: "alone" });
  await north.send("POST", "/v1/remittances", remittance, { key: "abroad" });
  await north.send("POST", "/v1/orders", { orders: [{ key: "a", payment }, { key: "b", payment }, { key: "c", remittance }] });
  await north.send("GET", "/v1/customers/ann/history");
  await north.send("POST", "/v1/payments", payment, { key: "stranger", token: "unknown" });
  await north.send("PUT", "/v1/customers/bea", {});
  await north.send("GET", "/v1/status");
  assert.deepEqual((await admitted()).map((count, place) => count - before[place]), [3, 2, 1]);
});
