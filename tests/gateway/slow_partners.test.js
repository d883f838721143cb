// Partners that are slow, and links that repeat or hold up messages, cost a remittance no more than they must.
// North sends, east has the payee, and south is the desk.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Firm } from "./firms.js";
import { frontOf, gate, outcome } from "./partner_firms.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork } from "./processes.js";

/** Longer than an authorization lasts. */
const SLOW_SCREENING_MS = 6_000;
let site, north, east, south, toEast, toSouth;

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  const firm = (name, options) => new Firm(site, network, name, sqliteFile(site, name), options);
  north = firm("north", { remittances: 'default_desk = "south"' });
  east = firm("east", { remittances: 'phone_prefixes = ["+254"]\nlimits = { look_ups_per_day = 10 }', screens: true });
  south = firm("south", { remittances: 'desk_customer = "desk"' });
  [toEast, toSouth] = await Promise.all([east, south].map((it) => frontOf(site, it)));
  await Promise.all([north.setUp([north, toEast, toSouth]), east.setUp([north]), south.setUp([north])]);
  await Promise.all([north.addCustomer("ann", {}, { USD: "100" }), south.addCustomer("desk", {}, { KES: "100000" }), east.addCustomer("bea", { name: "Bea", phone: "+254700000001" })]);
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
});
after(() => site?.close());

const EXCHANGE = { from: "ann", firm: "east", to: "bea", amount: "1", asset: "USD", payee_asset: "KES" };
const sendOnce = async (key, more) => (await north.send("POST", "/v1/remittances", { ...EXCHANGE, ...more }, { key })).body;

test("a message that is posted again uses up none of its sender's look-ups", async (t) => {
  await clearOfMidnight();
  t.mock.method(toEast, "handle", async (envelope, passOn) => {
    const reply = await passOn();
    if (envelope.message.includes("private")) await Promise.all(Array.from({ length: 10 }, passOn));
    return reply;
  });
  await eventually("east has been asked", async () => (await north.send("GET", "/v1/payees/+254700000009")).body.code === "unknown_payee");
  assert.equal((await north.call("GET", "/v1/payees/+254700000001")).payees.length, 1);
});

test("copies of a request that miss a desk's new price together are all paid, once", async (t) => {
  await eventually("north knows a price", async () => (await north.call("GET", "/v1/desks")).desks[0].rates.length);
  const news = gate();
  t.after(() => news.open());
  t.mock.method(toSouth, "handle", (envelope, passOn) => (envelope.message.includes("prices") ? news.then(passOn) : passOn()));
  await eventually("the news is held up", () => toSouth.handle.mock.calls.some((it) => it.arguments[0].message.includes("prices")));
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "90" });
  const copies = await Promise.all([1, 2, 3].map(() => sendOnce("copies")));
  assert.deepEqual(copies.map((it) => [outcome(it), it.received_amount, it.ledger_payment]), Array.from(copies, () => ["confirmed", "90.00", copies[0].ledger_payment]));
});

test("a copy that has waited out another's transfer does not wait as long again for its own", async (t) => {
  const ended = gate();
  let offers = 0;
  t.after(() => ended.open());
  // The second offer is answered after longer than its copy has left to wait, but well within the 10 s of a new request.
  t.mock.method(toEast, "handle", (envelope, passOn) => (envelope.message.includes("private") ? (offers++ ? sleep(8_000) : ended).then(passOn) : passOn()));
  const first = sendOnce("silence", { payee_asset: "USD" });
  await eventually("its transfer is open", async () => (await north.call("GET", "/v1/payments?search=silence")).payments.length);
  const second = await sendOnce("silence", { payee_asset: "USD" });
  assert.deepEqual([await first, second].map(outcome), Array(2).fill("partner_unavailable"));
});

test("an exchange is paid although the payee's firm screens for longer than the desk's authorization lasts", async (t) => {
  t.mock.method(east.receiver, "screen", ({ type }) => sleep(type === "remittance.proposed" ? SLOW_SCREENING_MS : 0, { verdict: "allow" }));
  let tries = 0;
  assert.equal(outcome(await north.settle("/v1/remittances", EXCHANGE, { isGivenUp: () => ++tries > 5 })), "confirmed");
});

test("a paid request names its review only until that has allowed the money", async (t) => {
  t.mock.method(east.receiver, "screen", ({ type }) => ({ verdict: type === "credit.proposed" ? "hold" : "allow" }));
  for (const allow of [true, false]) {
    const { id, qr } = await east.settle("/v1/payment-requests", { to: "bea", amount: "1", asset: "USD" });
    await north.settle("/v1/payment-requests/pay", { from: "ann", qr, amount: "1", asset: "USD" });
    const { review } = (await east.receiver.expect("payment_request.paid", (it) => it.id === id)).payment;
    await east.call("PUT", `/v1/reviews/${review}/decision`, { allow });
    const shown = [await east.call("GET", `/v1/payment-requests/${id}`), (await east.call("GET", "/v1/payment-requests")).payment_requests[0]];
    assert.deepEqual(shown.map((it) => it.payment.review), Array(2).fill(allow ? null : review));
  }
});

test("a firm has no net position with itself", async () => {
  await clearOfMidnight();
  await north.addCustomer("ben");
  for (const more of [{ firm: "north", to: "ben" }, {}]) await north.settle("/v1/remittances", { ...EXCHANGE, ...more });
  const { positions } = await north.call("GET", `/v1/days/${new Date().toISOString().slice(0, 10)}/positions`);
  assert.deepEqual(positions.map((it) => it.firm), ["east"]);
});
