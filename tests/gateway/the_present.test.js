// A gateway whose books lag gives no final answer by them.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { outcome, relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

let site, network, link, firm;
const pay = (asset) => firm.settle("/v1/payments", { from: "ann", to: "bob", amount: "1", asset });

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  link = await relayTo(site, network.nodes[0].api);
  firm = new Firm(site, network, "north", sqliteFile(site, "north"), { nodes: [link.url] });
  await firm.setUp([]);
  await Promise.all([firm.addCustomer("ann", {}, { KES: "10" }), firm.addCustomer("bob")]);
  assert.equal(outcome(await pay("KES")), "confirmed");
});
after(() => site?.close());

/** Ann's payment is sent once `happen` is confirmed. The gateway hears of that only after an append of its own has been accepted. */
async function payJustAfter(happen, asset) {
  const appends = async () => (await firm.account()).basis.count;
  const [before, release] = [await appends(), link.hold()];
  await happen(firm.customers.get("ann"));
  const paying = pay(asset);
  await eventually("the gateway has acted on it", async () => (await appends()) > before).finally(release);
  return outcome(await paying);
}

test("a payment that is sent after a confirmed freeze is refused, and one after a confirmed thaw is made", async () => {
  assert.equal(await payJustAfter((ann) => network.wallet("freeze", "mint", ann, "KES"), "KES"), "frozen");
  assert.equal(await payJustAfter((ann) => network.wallet("thaw", "mint", ann, "KES"), "KES"), "confirmed");
});

test("a payment that is sent after a confirmed deposit can spend it", async () => {
  assert.equal(await payJustAfter((ann) => firm.deposit(ann, "1", "USD"), "USD"), "confirmed");
});
