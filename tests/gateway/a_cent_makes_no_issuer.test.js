// An issuer of KES takes no order in USD, though somebody has sent its reserve a cent.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

let site, north, east, south;

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  north = new Firm(site, network, "north", sqliteFile(site, "north"), { remittances: 'treasury_customers = ["ann"]' });
  east = new Firm(site, network, "east", sqliteFile(site, "east"), { remittances: 'reserve_customer = "reserve"' });
  south = new Firm(site, network, "south", sqliteFile(site, "south"), { remittances: 'reserve_customer = "reserve"\nreserve_assets = ["KES"]' });
  await Promise.all([north.setUp([east, south]), east.setUp([north]), south.setUp([north])]);
  await Promise.all([north.addCustomer("ann", { name: "Ann" }, { USD: "1000" }), east.addCustomer("reserve", { name: "East" }, { KES: "500" })]);
  await north.settle("/v1/remittances", { from: "ann", firm: "east", to: "reserve", amount: "0.01", asset: "USD" });
  await eventually("the cent has arrived", async () => (await east.balances("reserve")).USD);
});
after(() => site?.close());

for (const [kind, ending] of [["funding", "rejected"], ["redemption", "failed"]]) {
  test(`a stray cent does not make an issuer take a ${kind} in another asset`, async () => {
    const { status } = await north.settle("/v1/treasury/orders", { kind, issuer: "east", customer: "ann", amount: "100", asset: "USD", bank_reference: kind });
    assert.equal(status, ending);
  });
}

test("an issuer that lists its assets goes by the list, whatever was deposited in its reserve", async () => {
  await south.addCustomer("reserve", { name: "South" }, { USD: "1" });
  const fund = (asset) => north.settle("/v1/treasury/orders", { kind: "funding", issuer: "south", customer: "ann", amount: "100", asset, bank_reference: asset });
  assert.equal((await fund("USD")).status, "rejected");
  await fund("KES");
  await south.receiver.expect("treasury_order.awaiting_issuer", ({ asset }) => asset === "KES");
});
