// The payee's gateway goes down between its authorization and the ledger, until the sender has its reply (bug 1834).

import assert from "node:assert/strict";
import { test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { beneficiaryOf, frontOf } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

knownBug(1834, test)("a remittance's reply, its repeat and its webhook agree on the payee's name, though that firm was down", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const [north, east] = ["north", "east"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
  const [front, [gateway]] = [await frontOf(site, east), east.gateways];
  await Promise.all([north.setUp([front]), east.setUp([north])]);
  await Promise.all([north.addCustomer("ann", { name: "Ann" }, { USD: "1" }), east.addCustomer("w", { name: "Wanjiru Kamau" })]);
  let isKilled = false;
  front.handle = async (envelope, passOn) => {
    const reply = await passOn();
    if (!isKilled && /private/i.test(JSON.stringify(envelope))) {
      isKilled = true;
      await gateway.kill();
    }
    return reply;
  };
  const remit = () => north.settle("/v1/remittances", { from: "ann", firm: "east", to: "w", amount: "0.01", asset: "USD" }, { key: "once" });
  const began = Date.now();
  const reply = await remit();
  t.diagnostic(`${reply.status} after ${Date.now() - began} ms`);
  const webhook = await north.receiver.expect("payment.confirmed", ({ id }) => id === reply.id);
  await gateway.start();
  await eventually("the name has come", async () => beneficiaryOf(await north.call("GET", `/v1/payments/${reply.id}`)));
  assert.deepEqual([reply, webhook, await remit()].map(beneficiaryOf), Array(3).fill("Wanjiru Kamau"));
});
