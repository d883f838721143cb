// A sponsor signs its firms' certificates, so it can give a gateway of its own the name of one.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm, http } from "./firms.js";
import { frontOf, outcome, speakAs } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";
import { whileStopped } from "./setbacks.js";

let site, network, east, shop, toShop;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  [east, shop] = ["east", "shop.north"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
  toShop = await frontOf(site, shop);
  await Promise.all([east.setUp([toShop]), shop.setUp([east])]);
  await Promise.all([east, shop].map((it) => it.addCustomer("ann", { name: "Ann" }, { USD: "100" })));
  assert.equal(outcome(await east.settle("/v1/remittances", orderFor(shop))), "confirmed");
});
after(() => site?.close());

const orderFor = ({ name }, to = "ann") => ({ from: "ann", firm: name, to, amount: "1", asset: "USD" });
const passTo = ({ gateways: [{ partnerUrl }] }, body) => http(`${partnerUrl}/partner/v1`, { method: "POST", body });

test("a gateway that a sponsor certifies under its firm's name is not paid, and cannot pay in that name", async (t) => {
  const impostor = new Firm(site, network, shop.name, sqliteFile(site, "impostor"), { folder: "impostor" });
  await impostor.setUp([east]);
  await impostor.addCustomer("ann", { name: "Ann" }, { USD: "100" });
  t.mock.method(toShop, "handle", (envelope) => passTo(impostor, envelope));
  await whileStopped(east, () => {});
  await east.ready();
  for (const [sender, payee] of [[east, shop], [impostor, east]]) {
    const send = async () => (await sender.send("POST", "/v1/remittances", orderFor(payee), { key: "astray" })).body;
    const reply = await eventually("it is judged", () => send().then((it) => (!it.retry || /another account/.test(it.message)) && it));
    assert.equal(outcome(reply), "partner_unavailable");
  }
});

knownBug(1464, test)("nor is it told who a payee is", async () => {
  const impostor = await speakAs(shop.name, east);
  const reply = await eventually("east answers", () => impostor.ask({ look_up: { payee: "ann" } }).then((it) => !it.Err?.retry && it));
  assert.equal(reply.Ok, undefined);
});
