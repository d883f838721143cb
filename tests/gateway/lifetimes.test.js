// A payment may wait before it is signed. If that used up its lifetime, its key would be spent on a payment that never had a chance.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

let site, firm, lifetimeMs, wallet;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  lifetimeMs = network.lifetimeMs / 2;
  firm = new Firm(site, network, "north", sqliteFile(site, "north"), { screens: true });
  await firm.setUp([]);
  wallet = (await network.wallet("list"))[0].address;
  for (const id of ["ann", "bob"]) await firm.addCustomer(id, {}, { USD: "10" });
});
after(() => site?.close());

const payment = (from) => ({ from, to: wallet, amount: "1", asset: "USD" });
const whole = (count) => Array(count).fill({ status: "confirmed", lifetime: lifetimeMs });
const paymentsOf = async (customer) =>
  (await firm.call("GET", `/v1/payments?customer=${customer}`)).payments.map(({ status, created_ms, expires_ms }) => ({ status, lifetime: expires_ms - created_ms }));

test("a payment has its whole lifetime, however long it was screened", async () => {
  firm.receiver.screen = () => sleep(500, { verdict: "allow" });
  await firm.settle("/v1/payments", payment("ann"));
  assert.deepEqual(await paymentsOf("ann"), whole(1));
});

test("payments that were held each have their whole lifetime", async () => {
  firm.receiver.screen = ({ type }) => (type === "payment.proposed" ? 500 : { verdict: "allow" });
  for (const key of ["a", "b", "c"]) assert.equal((await firm.send("POST", "/v1/payments", payment("bob"), { key })).body.code, "held");
  firm.receiver.screen = () => ({ verdict: "allow" });
  await eventually("all are settled unasked", async () => (await paymentsOf("bob")).filter(({ status }) => status !== "pending").length === 3);
  assert.deepEqual(await paymentsOf("bob"), whole(3));
});

test("a remittance is confirmed on a network that has rested for longer than an authorization lasts", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const [north, east] = ["north", "east"].map((name) => new Firm(site, network, name, sqliteFile(site, name)));
  await Promise.all([north.setUp([east]), east.setUp([north])]);
  await north.addCustomer("ann", {}, { USD: "10" });
  await east.addCustomer("eve");
  await eventually("the network has rested", async () => Date.now() - (await east.call("GET", "/v1/status")).close_time_ms > 6_000);
  const sent = await north.call("POST", "/v1/remittances", { from: "ann", firm: "east", to: "eve", amount: "1", asset: "USD" }, { key: "first" });
  assert.equal(sent.status, "confirmed");
});
