// Partners that are slow, and links that repeat or hold up messages, cost a remittance no more than they must.
// North sends, east has the payee, and south is the desk. East names its payee before it is paid, except in slow_partners_by_default.test.js.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { beneficiaryOf, frontOf, gate, outcome, person, stallScreening } from "./partner_firms.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork } from "./processes.js";
import { SETBACKS } from "./setbacks.js";

// Needs a calm disk: replies are told apart by a few seconds, and a gateway takes 3 s without a ledger for a stall.

/** Longer than an authorization lasts. */
const SLOW_SCREENING_MS = 6_000;
const NAMES_AT_ONCE = !new URL(import.meta.url).searchParams.has("by-default");
let site, north, east, south, toEast, toSouth;

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  const firm = (name, options) => new Firm(site, network, name, sqliteFile(site, name), options);
  north = firm("north", { remittances: 'default_desk = "south"' });
  east = firm("east", { remittances: `phone_prefixes = ["+254"]\n${NAMES_AT_ONCE ? 'full_names = ["north"]' : ""}\nlimits = { look_ups_per_day = 10 }`, screens: true });
  south = firm("south", { remittances: 'desk_customer = "desk"', screens: true });
  [toEast, toSouth] = await Promise.all([east, south].map((it) => frontOf(site, it)));
  await Promise.all([north.setUp([north, toEast, toSouth]), east.setUp([north]), south.setUp([north])]);
  await Promise.all([north.addCustomer("ann", {}, { USD: "100" }), south.addCustomer("desk", {}, { KES: "100000" }), east.addCustomer("bea", { name: "Bea", phone: "+254700000001" })]);
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
});
after(() => site?.close());

const EXCHANGE = { from: "ann", firm: "east", to: "bea", amount: "1", asset: "USD", payee_asset: "KES" };
const sendOnce = async (key, more) => (await north.send("POST", "/v1/remittances", { ...EXCHANGE, ...more }, { key })).body;

test("a sender's own outage costs a remittance neither the name in its first answer nor that in its webhook", async (t) => {
  const [order, key, died] = [{ ...EXCHANGE, payee_asset: "USD" }, "outage", gate()];
  t.mock.method(toEast, "handle", (envelope, passOn) => passOn().then((reply) => (envelope.message.includes("private") ? died.then(() => reply) : reply)));
  const sending = north.settle("/v1/remittances", order, { key });
  await eventually("it is paid", async () => (await north.call("GET", "/v1/customers/ann/history")).entries.length > 1);
  await north.gateways[0].kill();
  died.open();
  // As if it had died a minute ago, before it could ask for the name.
  await north.database.execute("UPDATE recalls SET noted_ms = noted_ms - 60000, due_ms = noted_ms - 59000, attempts = 0");
  north.gateways[0].start();
  const told = [await sending, await north.receiver.expect("payment.confirmed", (it) => it.idempotency_key === key)];
  assert.deepEqual(told.map(beneficiaryOf), ["Bea", "Bea"]);
  await north.ready();
});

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

test("a request that expires between its authorization and the desk's is answered as no longer open", async () => {
  const { quote, amount } = await north.settle("/v1/quotes", { received_amount: "90", asset: "USD", payee_asset: "KES" });
  const { id, qr } = await east.settle("/v1/payment-requests", { to: "bea", amount: "90", asset: "KES", expires_in_s: 3 });
  const stalled = stallScreening(south, "payment.proposed");
  const paying = north.send("POST", "/v1/payment-requests/pay", { from: "ann", qr, amount, asset: "USD", quote }, { key: id });
  await east.receiver.expect("payment_request.expired", (it) => it.id === id);
  stalled.then((allow) => allow());
  assert.equal(outcome((await paying).body), "no_longer_open");
});

test("a webhook that went out before its payee's name came never changes, and the payment has the name", async (t) => {
  const silence = gate();
  t.mock.method(toEast, "handle", (_, passOn) => passOn().finally(() => silence));
  const sending = sendOnce("nameless", { payee_asset: "USD" });
  const { id } = await north.receiver.expect("payment.confirmed", (it) => it.idempotency_key === "nameless");
  silence.open();
  await Promise.all([sending, eventually("the name has come", async () => beneficiaryOf(await north.call("GET", `/v1/payments/${id}`)))]);
  await eventually("all webhooks are taken", async () => (await north.call("GET", "/v1/status")).pending_webhooks === 0);
  const calls = t.mock.method(north.receiver, "answer").mock;
  await north.call("POST", "/v1/webhooks/replay", { since_ms: 0 });
  await eventually("it comes again", () => north.receiver.faults.length || calls.calls.some((it) => it.arguments[0].data.id === id));
  assert.deepEqual(north.receiver.faults, []);
});

// By default no name comes for a remittance that is not paid.
if (NAMES_AT_ONCE) test("a remittance that has expired names no payee, so a name that comes late changes nothing (bug 1421)", async (t) => {
  const [ended, [gateway]] = [gate(), north.gateways];
  t.after(() => ended.open());
  t.mock.method(toSouth, "handle", (envelope, passOn) => (envelope.message.includes("offer") ? ended.then(passOn) : passOn()));
  sendOnce("lapsed").catch(() => {});
  const named = async () => (await north.call("GET", "/v1/payments?search=lapsed")).payments.find(beneficiaryOf);
  const { id, expires_ms } = await eventually("the payee is named", named);
  await gateway.kill();
  await eventually("it has expired", () => Date.now() > expires_ms);
  gateway.start();
  const told = await north.receiver.expect("payment.expired", (it) => it.id === id);
  assert.deepEqual([beneficiaryOf(told), await north.settle("/v1/remittances", EXCHANGE, { key: "lapsed" })], [undefined, told]);
});

test("an exchange is paid although the payee's firm screens for longer than the desk's authorization lasts", async (t) => {
  t.mock.method(east.receiver, "screen", ({ type }) => sleep(type === "remittance.proposed" ? SLOW_SCREENING_MS : 0, { verdict: "allow" }));
  let tries = 0;
  assert.equal(outcome(await north.settle("/v1/remittances", EXCHANGE, { isGivenUp: () => ++tries > 5 })), "confirmed");
});

test("a paid request is locked until its review has allowed the money", async (t) => {
  t.mock.method(east.receiver, "screen", ({ type }) => ({ verdict: type === "credit.proposed" ? "hold" : "allow" }));
  for (const allow of [true, false]) {
    const { id, qr } = await east.settle("/v1/payment-requests", { to: "bea", amount: "1", asset: "USD" });
    await north.settle("/v1/payment-requests/pay", { from: "ann", qr, amount: "1", asset: "USD" });
    const { review } = (await east.receiver.expect("payment_request.paid", (it) => it.id === id)).payment;
    await east.call("PUT", `/v1/reviews/${review}/decision`, { allow });
    const shown = [await east.call("GET", `/v1/payment-requests/${id}`), (await east.call("GET", "/v1/payment-requests")).payment_requests[0]];
    assert.deepEqual(shown.map((it) => it.payment.locked ?? false), [!allow, !allow]);
  }
});

test("a remittance that is open when the network stalls is answered before a request that came much later", async (t) => {
  const [offered, ended] = [gate(), gate()];
  const signal = (name) => Promise.all(north.network.nodes.map((node) => node.signal(name)));
  t.after(() => signal("SIGCONT").then(ended.open).then(() => north.settle("/v1/remittances", { ...EXCHANGE, payee_asset: "USD" }, { key: "stalled" })));
  t.mock.method(toEast, "handle", (envelope, passOn) => (envelope.message.includes("private") ? (offered.open(), ended.then(passOn)) : passOn()));
  const first = sendOnce("stalled", { payee_asset: "USD" }).then((reply) => ["first", reply.code]);
  await offered;
  await eventually("its transfer is open", async () => (await north.call("GET", "/v1/payments?search=stalled")).payments.length);
  await signal("SIGSTOP");
  // Each reply waits 10 s, and the first 3 s more for its cancellation.
  const later = sleep(7_000).then(() => north.send("PUT", "/v1/customers/later", {})).then(() => ["later"]);
  assert.deepEqual(await Promise.race([first, later]), ["first", "try_later"]);
  await later;
});

test("a firm has no net position with itself", async () => {
  await clearOfMidnight();
  await north.addCustomer("ben");
  for (const more of [{ firm: "north", to: "ben" }, {}]) await north.settle("/v1/remittances", { ...EXCHANGE, ...more });
  const { positions } = await north.call("GET", `/v1/days/${new Date().toISOString().slice(0, 10)}/positions`);
  assert.deepEqual(positions.map((it) => it.firm), ["east"]);
});

knownBug(419, test)("after the sender's restore, the payee's firm cannot name another beneficiary", async () => {
  await east.addCustomer("nameless");
  const goBack = await SETBACKS["a backup"](north);
  const { id } = await north.settle("/v1/remittances", { ...EXCHANGE, to: "nameless" });
  await east.database.execute(`UPDATE personal_details SET beneficiary = '${JSON.stringify(person("Someone Else"))}' WHERE customer = 'nameless'`);
  await goBack();
  const restored = await eventually("the details are back", () => north.call("GET", `/v1/payments/${id}`).then((it) => it.ivms101 && it));
  assert.equal(beneficiaryOf(restored), undefined);
});
