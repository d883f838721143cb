// An offer whose reply is lost is sent again, and may then reach a copy of the payee's gateway that has not heard of the first.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firm, http } from "./firms.js";
import { beneficiaryOf, frontOf, relayTo } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { cloneOf } from "./setbacks.js";

const PHONE = "+254700000001";

test("an offer that is repeated at a copy that lags names the person who was paid", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const [north, south] = ["north", "south"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
  south.receiver.mayDiffer = () => true;
  await south.setUp([north]);
  await south.addCustomer("former", { name: "Wanjiru", phone: PHONE });
  const copysNode = await relayTo(site, network.nodes[0].api);
  const copy = await cloneOf(south, "copy", [copysNode.url]);
  const front = await frontOf(site, copy);
  copy.gateways[0].start();
  await Promise.all([copy.ready(), north.setUp([{ name: "south", gateways: [...front.gateways, ...front.gateways] }])]);
  await north.addCustomer("ann", {}, { USD: "10" });

  const release = copysNode.hold();
  await south.addCustomer("former", { phone: null });
  await south.addCustomer("next", { name: "Otieno", phone: PHONE });
  let offers = 0;
  front.handle = async (body, passToCopy) => {
    const count = body.message.includes("private") ? ++offers : 0;
    if (count === 2) return passToCopy().finally(release);
    const reply = await http(`${south.gateways[0].partnerUrl}/partner/v1`, { method: "POST", body });
    if (count !== 1) return reply;
    await eventually("the first offer is paid", async () => (await south.balances("next")).USD);
    return { status: 502, body: {} };
  };
  const { id } = await north.settle("/v1/remittances", { from: "ann", firm: "south", to: PHONE, amount: "1", asset: "USD" });
  assert.equal(await eventually("it names its payee", async () => beneficiaryOf(await north.call("GET", `/v1/payments/${id}`))), "Otieno");
});
