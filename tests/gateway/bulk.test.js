// Orders in bulk: each is treated as if it had been sent alone.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";

let site, north, east;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  north = new Firm(site, network, "north", await startPostgres(site, "north-books"), { compliance: "# Only the audit log." });
  east = new Firm(site, network, "east", sqliteFile(site, "east"));
  await Promise.all([north, east].map((firm) => firm.setUp([north, east])));
  await Promise.all([north.addCustomer("bea"), east.addCustomer("gil")]);
});
after(() => site?.close());

const payment = (from, amount) => ({ from, to: "bea", amount, asset: "USD" });
const send = async (orders) => (await north.call("POST", "/v1/orders", { orders })).answers;
const outcome = ({ payment, error }) => payment?.status ?? error.code;

test("each order gets the answer and the audit entry that it gets alone, and a wrong one stops no other", async () => {
  await north.addCustomer("ann", {}, { USD: "10" });
  const remittance = { from: "ann", firm: "east", to: "gil", amount: "2", asset: "USD" };
  await north.settle("/v1/payments", payment("ann", "3"), { key: "earlier" });
  const cases = [
    [{ key: "pay", payment: payment("ann", "1") }, "confirmed"],
    [{ key: "pay", payment: payment("ann", "1") }, "confirmed"],
    [{ key: "remit", remittance }, "confirmed"],
    [{ key: "too much", payment: payment("ann", "11") }, "insufficient_funds"],
    [{ key: "earlier", payment: payment("ann", "1") }, "key_reused"],
    [{ key: "no amount", payment: payment("ann", "1,5") }, "bad_request"],
    [{ key: "both", payment: payment("ann", "1"), remittance }, "bad_request"],
    [{ key: "neither" }, "bad_request"],
    ...["", "é", " pay", "a\nb", "k".repeat(257)].map((key) => [{ key, payment: payment("ann", "1") }, "bad_request"]),
  ];
  const answers = await send(cases.map(([order]) => order));
  assert.deepEqual(answers.map((it) => [it.key, outcome(it)]), cases.map(([{ key }, expected]) => [key, expected]));

  const logged = (await north.call("GET", "/v1/audit")).entries.filter(({ detail }) => /"idempotency_key":"(remit|too much)"/.test(detail));
  assert.deepEqual(logged.map(({ action, detail }) => `${action} ${JSON.parse(detail).failed ?? JSON.parse(JSON.parse(detail).body).amount}`).sort(), [
    "POST /v1/payments 11", "POST /v1/payments insufficient_funds", "POST /v1/remittances 2",
  ]);
  assert.deepEqual(await north.settle("/v1/payments", payment("ann", "1"), { key: "pay" }), answers[0].payment);
  assert.equal((await north.settle("/v1/remittances", remittance, { key: "remit" })).ledger_payment, answers[2].payment.ledger_payment);
  assert.deepEqual(await north.settle("/v1/payments", payment("ann", "11"), { key: "too much" }), answers[3].error);
  assert.deepEqual(await north.balances("ann"), { USD: "4.00" });
});

test("a request with too many orders, an unknown field or no right to pay does nothing", async () => {
  await north.addCustomer("cat", {}, { USD: "20" });
  const orders = Array.from({ length: 1_001 }, (_, number) => ({ key: `cat ${number}`, payment: payment("cat", "0.01") }));
  const code = async (orders, options) => (await north.send("POST", "/v1/orders", { orders }, options)).body.code;
  assert.equal(await code(orders), "bad_request");
  assert.equal(await code([orders[0], { key: "odd", payment: { ...payment("cat", "1"), ammount: "1" } }]), "bad_request");
  assert.equal(await code([orders[0], { key: "unnamed", payment: ["cat", "ann", "1", "USD", null] }]), "bad_request");
  assert.equal(await code([orders[0]], { token: north.tokensWithout.pay }), "forbidden");
  assert.deepEqual(await north.balances("cat"), { USD: "20.00" });
});

test("a thousand orders of one payer pay once and overdraw nobody, though the gateway is killed among them", async () => {
  await north.addCustomer("dan", {}, { USD: "9" });
  const orders = Array.from({ length: 1_000 }, (_, number) => ({ key: `dan ${number}`, payment: payment("dan", "0.01") }));
  const signed = async () => Number((await north.call("GET", "/metrics")).match(/^trellis_gateway_payments_signed_total (\d+)/m)[1]);
  const [earlier, [gateway]] = [await signed(), north.gateways];
  const cutShort = send(orders).catch(() => {});
  await eventually("some are on their way", async () => (await signed()) > earlier);
  await gateway.kill();
  await cutShort;
  gateway.start();
  const answers = await eventually("all answers are final", async () => {
    const answers = await send(orders);
    return answers.every(({ error }) => !error?.retry) && answers;
  });
  const count = (expected) => answers.filter((it) => outcome(it) === expected).length;
  assert.deepEqual([count("confirmed"), count("insufficient_funds"), await north.balances("dan")], [900, 100, {}]);
  assert.deepEqual(await send(orders), answers);
});
