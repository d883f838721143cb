// A payment may wait before it is signed. If that used up its lifetime, its key would be spent on a payment that never had a chance.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

let site, firm, lifetimeMs;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  lifetimeMs = network.lifetimeMs / 2;
  firm = new Firm(site, network, "north", sqliteFile(site, "north"), { screens: true });
  await firm.setUp([]);
  await firm.addCustomer("shop");
  for (const id of ["ann", "bob"]) await firm.addCustomer(id, {}, { USD: "10" });
});
after(() => site?.close());

const payment = (from) => ({ from, to: "shop", amount: "1", asset: "USD" });
const whole = (count) => Array(count).fill({ status: "confirmed", lifetime: lifetimeMs });
const paymentsOf = (customer) => firm.database.query(`SELECT status, expires_ms - created_ms AS lifetime FROM payments WHERE customer = '${customer}'`);

test("a payment has its whole lifetime, however long it was screened", async () => {
  firm.receiver.screen = () => sleep(500, { verdict: "allow" });
  await firm.settle("/v1/payments", payment("ann"));
  assert.deepEqual(await paymentsOf("ann"), whole(1));
});

test("held payments that wait for each other's change each have their whole lifetime", async () => {
  firm.receiver.screen = ({ type }) => (type === "payment.proposed" ? 500 : { verdict: "allow" });
  for (const key of ["a", "b", "c"]) assert.equal((await firm.send("POST", "/v1/payments", payment("bob"), { key })).body.code, "held");
  firm.receiver.screen = () => ({ verdict: "allow" });
  await eventually("all are settled unasked", async () => (await paymentsOf("bob")).filter(({ status }) => status !== "pending").length === 3);
  assert.deepEqual(await paymentsOf("bob"), whole(3));
});
