// A remittance pays the person whom its sender meant, or nobody. A firm that north sponsors sends, east has the payees, and south is the desk.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { beneficiaryOf, frontOf, gate, outcome, person, speakAs, stallScreening } from "./partner_firms.js";
import { rowsOf, steer, untilItIs } from "./payouts.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork } from "./processes.js";
import { randomHex } from "./rival.js";
import { whileStopped } from "./setbacks.js";

// Needs a calm disk: names change while a transfer waits, and its authorization lasts 5 s.

let site, network, shop, east, south, toEast, toSouth;
let numbers = 0;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site);
  const firm = (name, options) => new Firm(site, network, name, sqliteFile(site, name), options);
  shop = firm("shop.north", { remittances: 'default_desk = "south"', compliance: 'approval_above = { USD = "50" }' });
  east = firm("east", { remittances: 'phone_prefixes = ["+254"]', screens: true });
  south = firm("south", { remittances: 'desk_customer = "desk"', screens: true });
  [toEast, toSouth] = await Promise.all([east, south].map((it) => frontOf(site, it)));
  await Promise.all([shop.setUp([shop, toEast, toSouth]), east.setUp([shop, { name: "fx.north", gateways: south.gateways }]), south.setUp([shop])]);
  await Promise.all([shop.addCustomer("ann", { name: "Ann Sender" }, { USD: "10000" }), south.addCustomer("desk", {}, { KES: "1000000" })]);
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
});
after(() => site?.close());

const order = (to, more) => ({ from: "ann", firm: "east", to, amount: "1", asset: "USD", ...more });
const remit = (to, more, key) => shop.settle("/v1/remittances", order(to, more), { key });

async function newPayee(name, firm = east) {
  const id = `${254_700_000_000 + numbers++}`;
  await firm.addCustomer(id, { name, phone: `+${id}` });
  return { id, phone: `+${id}` };
}

test("a beneficiary's name must be the payee's whole name, however it is spelt", async () => {
  const cases = [
    ["Maria Elena Lopez", "Maria", "declined"],
    ["Maria Elena Lopez", "Elena Lopez", "declined"],
    ["Lopez", "Jose Lopez", "declined"],
    ["MOLLER, Michal", "Michał Møller", "confirmed"],
  ];
  const tried = cases.map(async ([named, holder]) => [named, holder, outcome(await remit((await newPayee(holder)).phone, { beneficiary: person(named) }))]);
  assert.deepEqual(await Promise.all(tried), cases);
});

test("no customer gets a second spelling of a number, with a trunk zero (bug 548)", async () => {
  const { body } = await east.send("PUT", "/v1/customers/zero", { phone: "+2540711000001" });
  assert.match(`${body.code}: ${body.message}`, /^bad_request: .*write \+254711000001/);
});

test("nor of a short number", async () => {
  assert.equal((await east.send("PUT", "/v1/customers/short", { phone: "+64021123456" })).status, 400);
});

test("aliases give a partner no more than ten guesses at a name", async () => {
  await clearOfMidnight();
  const { phone } = await newPayee("Kamau");
  const guess = async (...names) => outcome((await shop.send("POST", "/v1/remittances", order(phone, { beneficiary: person(...names) }), { key: names.join("") })).body);
  assert.deepEqual([await guess(..."abcdefgh"), await guess("i", "j", "Kamau"), await guess("i", "Kamau")], ["declined", "too_many_look_ups", "confirmed"]);
});

test("a firm that shares the sender's sponsor cannot offer its transfer first, for a payee of its own", async (t) => {
  const [bea, mallory, sibling, tried] = [await newPayee("Bea"), await newPayee("Mallory"), await speakAs("fx.north", east), gate()];
  t.mock.method(toEast, "handle", (envelope, passOn) => (envelope.message.includes("private") ? tried.then(passOn) : passOn()));
  t.mock.method(toSouth, "handle", async (envelope, passOn) => {
    const offer = JSON.parse(envelope.message).ask?.[0].offer;
    if (!offer) return passOn();
    const announcement = { salt: randomHex(32), id: randomHex(16), payee: mallory.id, details: {} };
    for (const binding of [offer.binding, undefined]) await sibling.ask({ offer: { ...offer, binding, announcement } });
    tried.open();
    return passOn();
  });
  assert.equal(outcome(await remit(bea.phone, { payee_asset: "KES" })), "confirmed");
  const gains = () => Promise.all([bea, mallory].map(async ({ id }) => (await east.balances(id)).KES));
  await eventually("east has posted it", async () => (await gains()).some(Boolean));
  assert.deepEqual(await gains(), ["100.00", undefined]);
});

test("a sponsor that speaks in its firm's name learns nothing of that firm's remittances", async () => {
  const { id } = await newPayee("Bea");
  const reference = (await remit(id)).ledger_payment.slice(0, 32);
  await east.receiver.expect("remittance.received", (it) => it.reference === reference);
  const sponsor = await speakAs("shop.north", east);
  assert.deepEqual(await sponsor.ask({ recall: [{ received: reference }] }), { Ok: [null] });
  assert.deepEqual(await sponsor.ask({ recall: [{ received: reference, details: randomHex(32) }] }), { Ok: [null] });
  assert.deepEqual(await sponsor.ask({ beneficiary: { reference, id: randomHex(16) } }), { Ok: "not_yet" });
});

test("a held remittance is declined if its number changes hands meanwhile, and only then", async () => {
  const cases = [[east, true, "declined"], [shop, true, "declined"], [east, false, "confirmed"], [shop, false, "confirmed"]];
  await Promise.all(cases.map(async ([firm, changesHands, expected]) => {
    const [{ id, phone }, more] = [await newPayee("Wanjiru", firm), { firm: firm.name, amount: "60" }];
    assert.equal((await shop.send("POST", "/v1/remittances", order(phone, more), { key: id })).body.code, "held");
    await firm.addCustomer(id, { name: "Wanjiru", phone: changesHands ? null : phone });
    if (changesHands) await firm.addCustomer(`next-${id}`, { name: "Otieno", phone });
    const review = await shop.receiver.expect("review.held", (it) => it.idempotency_key === id);
    await shop.call("PUT", `/v1/reviews/${review.id}/decision`, { allow: true }, { token: shop.tokensWithout.pay });
    assert.equal(outcome(await remit(phone, more, id)), expected);
  }));
});

test("a held payment within the firm is declined if its number and its id go to a new owner", async () => {
  const { id, phone } = await newPayee("Wanjiru", shop);
  const payment = { from: "ann", to: phone, amount: "60", asset: "USD" };
  assert.equal((await shop.send("POST", "/v1/payments", payment, { key: id })).body.code, "held");
  await newPayee("One ledger later");
  await shop.addCustomer(id, { name: "Otieno" });
  const review = await shop.receiver.expect("review.held", (it) => it.idempotency_key === id);
  await shop.call("PUT", `/v1/reviews/${review.id}/decision`, { allow: true }, { token: shop.tokensWithout.pay });
  assert.equal(outcome(await shop.settle("/v1/payments", payment, { key: id })), "declined");
});

test("a payout's row fails if its number changes hands before the payout is approved", async () => {
  const [kept, lost] = [await newPayee("Bea"), await newPayee("Wanjiru")];
  const rows = [kept, lost].map(({ phone }) => ({ to: phone, firm: "east", amount: "30" }));
  const { id } = await shop.settle("/v1/payouts", { from: "ann", asset: "USD", rows });
  await east.addCustomer(lost.id, { name: "Otieno" });
  await shop.call("POST", `/v1/payouts/${id}/approve`, {}, { token: shop.tokensWithout.desk });
  await shop.receiver.expect("payout.completed", (it) => it.id === id);
  assert.deepEqual((await shop.call("GET", `/v1/payouts/${id}/rows`)).rows.map((it) => it.status), ["paid", "failed"]);
});

test("a retry, before the approval or after it, pays no new holder, but pays a number that nobody had", async () => {
  const [{ id: payee, phone }, UNUSED] = [await newPayee("Wanjiru"), "+254799999999"];
  const payout = await shop.settle("/v1/payouts", { from: "ann", asset: "USD", rows: [phone, UNUSED].map((to) => ({ to, firm: "east", amount: "30" })) });
  const errors = () => untilItIs(shop, payout, "completed").then(() => rowsOf(shop, payout)).then((rows) => rows.map((it) => it.error ?? it.status));
  await east.addCustomer(payee, { name: "Otieno" });
  await steer(shop, payout, "retry");
  await steer(shop, payout, "approve", { token: shop.tokensWithout.desk });
  assert.deepEqual(await errors(), ["declined", "unknown_payee"]);
  await east.addCustomer("latecomer", { phone: UNUSED });
  await steer(shop, payout, "retry");
  assert.deepEqual(await errors(), ["declined", "paid"]);
});

test("an offer that is repeated after its number has changed hands names the person who was paid", async (t) => {
  const { id, phone } = await newPayee("Wanjiru");
  t.mock.method(toEast, "handle", async (envelope, passOn) => {
    if (!envelope.message.includes("private")) return passOn();
    toEast.handle.mock.restore();
    await passOn();
    await east.receiver.expect("remittance.received", (it) => it.customer === id);
    await east.addCustomer(id, { phone: null });
    await east.addCustomer(`next-${id}`, { name: "Otieno", phone });
    return passOn();
  });
  assert.equal(beneficiaryOf(await remit(phone)), "Wanjiru");
});

const tokenOf = (phone) => eventually("the payee is found", async () => (await shop.call("GET", `/v1/payees/${phone}`)).payees[0].payee_token);

test("a token or a beneficiary does not pay an owner who came while the offer was being screened", async () => {
  for (const expected of ["payee_changed", "declined"]) {
    const { id, phone } = await newPayee("Wanjiru");
    const more = expected === "declined" ? { beneficiary: person("Wanjiru") } : { payee_token: await tokenOf(phone) };
    const [stalled, sending] = [stallScreening(east, "remittance.proposed"), remit(phone, more)];
    const allow = await stalled;
    await east.addCustomer(id, { name: "Otieno" });
    allow();
    assert.deepEqual([outcome(await sending), await east.balances(id)], [expected, {}]);
  }
});

test("no money for a customer's former name arrives after its change of name was answered", async (t) => {
  const [{ id, phone }, authorized] = [await newPayee("Wanjiru"), gate()];
  const payee_token = await tokenOf(phone);
  t.mock.method(toEast, "handle", (envelope, passOn) => passOn().finally(() => envelope.message.includes("private") && authorized.open()));
  const [stalled, sending] = [stallScreening(south, "payment.proposed"), remit(phone, { payee_token, payee_asset: "KES" })];
  const [allow] = await Promise.all([stalled, authorized]);
  const onceRenamed = east.addCustomer(id, { name: "Otieno" }).then(() => east.balances(id));
  await eventually("the new name is posted", async () => (await east.call("GET", `/v1/customers/${id}`)).name === "Otieno");
  await newPayee("One ledger later");
  allow();
  if (outcome(await sending) === "confirmed") await east.receiver.expect("remittance.received", (it) => it.customer === id);
  assert.deepEqual(await east.balances(id), await onceRenamed);
});

knownBug(1147, test)("a restart gives a partner no new guesses at a name", async () => {
  await clearOfMidnight();
  const { phone } = await newPayee("Kamau");
  const guess = (...names) => shop.send("POST", "/v1/remittances", order(phone, { beneficiary: person(...names) }), { key: `again-${names[0]}` });
  const answerTo = (...names) => eventually("east answers", () => guess(...names).then(({ body }) => ["declined", "too_many_look_ups"].find((it) => it === body.code)));
  await answerTo(..."abcdefghij");
  await whileStopped(east, () => {}).then(() => east.ready());
  assert.equal(await answerTo("k"), "too_many_look_ups");
});
