// Remittances between three firms' accounts, and what a fourth can get by lying. South is the desk.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm, http } from "./firms.js";
import { CHEATS, LyingPartner } from "./lying_partner.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { CENT, KES, USD, movesOf, randomHex } from "./rival.js";
import { SETBACKS, whileStopped } from "./setbacks.js";

/** Of new payees that a partner may ask east about without paying them. */
const ALLOWANCE = 5;

const liar = new LyingPartner();
let site, north, east, south;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  const create = (name, database, more = "") => new Firm(site, network, name, database, { remittances: `default_desk = "south"\n${more}` });
  north = create("north", sqliteFile(site, "north"));
  east = create("east", await startPostgres(site, "east-postgres"), `limits = { unpaid_payees_per_day = ${ALLOWANCE} }`);
  south = create("south", sqliteFile(site, "south"), 'desk_customer = "desk"');
  await liar.setUp(site, network);
  const firms = [north, east, south];
  await Promise.all(firms.map((firm) => firm.setUp([...firms, liar])));
  for (const firm of firms) await Promise.all([firm.addCustomer("ann", { name: "Ann" }, { USD: "1000" }), firm.addCustomer("bob", { name: "Bob" })]);
  await south.addCustomer("desk", {}, { USD: "10000", KES: "1000000" });
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "100" });
});
after(() => site?.close());

const order = (payee, more) => ({ from: "ann", firm: payee.name, to: "bob", amount: "1", asset: "USD", ...more });
const remit = (sender, payee, more, options) => sender.settle("/v1/remittances", order(payee, more), options);
const entryOf = (firm, customer, payment) =>
  eventually("it is credited", async () => {
    const { entries } = await firm.call("GET", `/v1/customers/${customer}/history`);
    return entries.find((it) => it.ledger_payment === payment.ledger_payment && it.kind.endsWith("_received"));
  });
const linkTo = (firm) => liar.rival.linkTo(firm.name, firm.gateways[0].partnerUrl);
const announcement = (payee, more) => ({ salt: randomHex(32), id: randomHex(16), payee, details: {}, ...more });
const offerOf = async (firm, told) => ({ offer: liar.rival.offer({ price: CENT, via: liar.rival.account, received: CENT, to: await linkTo(firm).account() }, { announcement: told }) });

test("one firm can be any of a remittance's three, and both ends keep the same record of it and of its refund", async () => {
  const pairs = [[north, east], [east, north], [north, north], [north, south], [south, east], [south, south]];
  await Promise.all(pairs.flatMap(([sender, payee]) => [["USD", "1.00"], ["KES", "100.00"]].map(async ([payee_asset, amount]) => {
    const to = `${sender.name}-${payee_asset}`;
    await payee.addCustomer(to, { name: "Cleo" });
    const payment = await sender.call("POST", "/v1/remittances?wait_ms=0", order(payee, { to, payee_asset }), { key: randomHex(8) });
    assert.equal(payment.status, "confirmed");
    const entry = await entryOf(payee, to, payment);
    assert.deepEqual([entry.amount, entry.asset, entry.firm, entry.ivms101], [amount, payee_asset, sender.name, payment.ivms101]);
    assert.match(JSON.stringify(payment.ivms101), /Ann.*Cleo/);
    const refund = await payee.settle(`/v1/remittances/${entry.reference}/refund`, {});
    const returned = await sender.receiver.expect("refund.received", (it) => it.refund_of === payment.id);
    assert.deepEqual([returned.amount, returned.ivms101], [amount, refund.ivms101]);
    assert.equal((await payee.settle(`/v1/remittances/${entry.reference}/refund`, {})).code, "already_refunded");
  })));
});

test("a remittance with no quote gets the desk's present price at its first try, also just after a change", async () => {
  const received = async () => (await north.call("POST", "/v1/remittances", order(east, { payee_asset: "KES" }), { key: randomHex(8) })).received_amount;
  assert.deepEqual([await received(), await received()], ["100.00", "100.00"]);
  await south.call("PUT", "/v1/rates/USD/KES", { rate: "110" });
  assert.equal(await received(), "110.00");
});

test("a payment of the firm's own request has its reference, also with a quote (bug 1540)", { timeout: 300_000 }, async () => {
  const { qr } = await north.settle("/v1/payment-requests", { to: "bob", amount: "110", asset: "KES", reference: "bill 9" });
  const { details } = await eventually("it is paid within a quote's life", async () => {
    const { quote, amount } = await north.settle("/v1/quotes", { received_amount: "110", asset: "USD", payee_asset: "KES" });
    const payment = await north.settle("/v1/payment-requests/pay", { from: "ann", qr, amount, asset: "USD", quote });
    return payment.status === "confirmed" && payment;
  });
  assert.equal(details?.reference, "bill 9");
});

test("a desk sends each price ahead, so a remittance with no quote takes one message, however often the price changes", async () => {
  const create = (name, remittances) => new Firm(site, north.network, name, sqliteFile(site, `${name}-ahead`), { folder: `${name}-ahead`, remittances });
  const [sender, desk, port, asked] = [create("north", 'default_desk = "south"'), create("south", 'desk_customer = "desk"'), site.ports(1), []];
  const link = createServer(async (call, reply) => {
    const relay = async (body) => (asked.push(JSON.parse(body.message)), await http(desk.gateways[0].partnerUrl + call.url, { method: "POST", body }));
    await json(call).then(relay).then(({ status, body }) => reply.writeHead(status).end(JSON.stringify(body)), () => reply.destroy());
  });
  await once(link.listen(port, "127.0.0.1"), "listening");
  site.onClose(() => link.close().closeAllConnections());
  await Promise.all([sender.setUp([sender, { name: "south", gateways: [{ partnerUrl: `http://127.0.0.1:${port}` }] }]), desk.setUp([sender])]);
  await Promise.all([sender.addCustomer("ann", {}, { USD: "3" }), sender.addCustomer("bob"), desk.addCustomer("desk", {}, { KES: "10000" })]);
  for (const rate of ["100.00", "110.00", "90.00"]) {
    const { ledger } = await desk.call("GET", "/v1/status");
    await desk.call("PUT", "/v1/rates/USD/KES", { rate });
    await eventually("the sender has it", () => asked.some(({ prices }) => prices?.since > ledger));
    assert.equal((await remit(sender, sender, { payee_asset: "KES" })).received_amount, rate);
  }
  assert.deepEqual(asked.flatMap(({ ask }) => ask ?? []).flatMap(Object.keys), ["offer", "offer", "offer"]);
});

test("a declined remittance is unpaid for good, and holds no money", async () => {
  const declined = await remit(north, east, { to: "late", payee_asset: "KES" }, { key: "declined" });
  assert.deepEqual([declined.code, declined.unpaid], ["unknown_payee", true]);
  await east.addCustomer("late");
  assert.deepEqual(await remit(north, east, { to: "late", payee_asset: "KES" }, { key: "declined" }), declined);
  assert.ok((await north.call("GET", "/v1/customers/ann/balances")).balances.every(({ held }) => held === "0.00"));
});

test("a transfer that a killed gateway left open is cancelled by the next copy of its request, which then pays once", async () => {
  const [[sender], [payee], { USD: before }] = [north.gateways, east.gateways, await north.balances("ann")];
  payee.signal("SIGSTOP");
  const answer = remit(north, east);
  await eventually("it is open", async () => (await north.account()).open_entries > 0);
  await sender.kill();
  await payee.kill();
  for (const gateway of [sender, payee]) gateway.start();
  assert.equal((await answer).status, "confirmed");
  assert.equal(before - (await north.balances("ann")).USD, 1);
});

test("a payroll can have more new payees in flight than may stay unpaid, and each is described", async () => {
  await clearOfMidnight();
  const ids = Array.from({ length: 10 * ALLOWANCE }, (_, place) => `worker${place}`);
  await Promise.all(ids.map((id) => east.addCustomer(id, { name: "Dora" })));
  const paid = await Promise.all(ids.map((to) => north.call("POST", "/v1/remittances", order(east, { to }), { key: to })));
  assert.ok(paid.every(({ status, ivms101 }) => status === "confirmed" && JSON.stringify(ivms101).includes("Dora")));
});

test("offers that are never paid buy no name, and their details are deleted", async () => {
  const offers = Array.from({ length: 20 }, (_, place) => offerOf(east, announcement(`worker${place}`, { details: { purpose: "never paid" } })));
  const answers = await linkTo(east).askAll(await Promise.all(offers));
  assert.equal(answers.filter((it) => JSON.stringify(it).includes("Dora")).length, 0);
  const kept = async (text) => (await east.database.query(`SELECT id FROM personal_details WHERE details LIKE '%${text}%'`)).length;
  assert.equal(await kept("never paid"), 20);
  const references = (await Promise.all(offers)).map(({ offer }) => liar.rival.transferId(offer, liar.rival.account, movesOf(liar.rival.account, offer.path)).slice(0, 32));
  const others = await remit(north, east);
  references.push((await entryOf(east, "bob", others)).reference);
  const ids = [...(await Promise.all(offers)).map(({ offer }) => offer.announcement.id), others.id.slice("pay_".length)];
  assert.deepEqual(await linkTo(east).askAll(references.map((reference, place) => ({ beneficiary: { reference, id: ids[place] } }))), Array(21).fill({ Ok: "not_yet" }));
  await eventually("they are deleted", async () => (await kept("never paid")) === 0);
});

test("a restored firm gets the details of remittances and refunds back from the other firm, which tells them to no third", async () => {
  for (const [firm, other] of [[north, east], [east, north]]) {
    const restore = await SETBACKS["a backup"](firm);
    const more = { details: { purpose: "rent" } };
    const [sent, received] = await Promise.all([remit(firm, other, more), remit(other, firm, more)]);
    const { reference } = await entryOf(other, "bob", sent);
    const refund = await other.settle(`/v1/remittances/${reference}/refund`, { reason: "moved out" });
    const shown = () => Promise.all([firm.call("GET", `/v1/payments/${sent.id}`), entryOf(firm, "bob", received), entryOf(firm, "ann", refund)]);
    const original = await shown();
    await restore();
    await eventually("the details are back", async () => (assert.deepEqual(await shown(), original), true));
    await firm.ready();
    assert.deepEqual(await linkTo(other).ask({ recall: [{ received: reference }, { sent: received.id.slice("pay_".length) }] }), { Ok: [null, null] });
    assert.deepEqual(firm.receiver.faults, []);
  }
});

test("a partner can refund only what was sent to it", async () => {
  const { id } = await remit(north, east, { amount: "0.01" });
  assert.equal((await linkTo(north).ask(await offerOf(north, announcement(id, { is_refund: true })))).Err.code, "declined");
});

test("a partner's unpaid offers keep nobody else from paying a request", async (t) => {
  const { id, qr } = await east.settle("/v1/payment-requests", { to: "bob", amount: "0.01", asset: "USD" });
  const offer = async () => linkTo(east).ask(await offerOf(east, announcement(id, { is_request: true })));
  let authorized = 0;
  const offers = [];
  const offering = setInterval(() => offers.push(offer().then((it) => it?.Ok && authorized++, () => {})), 100);
  t.after(() => (clearInterval(offering), Promise.all(offers)));
  await eventually("one of its offers has followed another", () => authorized > 1);
  const paid = await eventually("the request is paid", async () => {
    const { body } = await south.send("POST", "/v1/payment-requests/pay", { from: "ann", qr, amount: "0.01", asset: "USD" }, { key: id });
    return !body.retry && body;
  });
  assert.equal(paid.status, "confirmed", paid.code);
});

knownBug(1151, test, { racy: true })("a partner's unpaid offers make nobody send a request twice", { timeout: 300_000 }, async () => {
  const { id, qr } = await east.settle("/v1/payment-requests", { to: "bob", amount: "0.01", asset: "USD" });
  let isOver = false;
  const offer = () => offerOf(east, announcement(id, { is_request: true })).then(linkTo(east).ask).catch(() => {});
  await offer();
  const offering = Array.from({ length: 8 }, async () => {
    while (!isOver) await offer();
  });
  const paying = south.send("POST", "/v1/payment-requests/pay", { from: "ann", qr, amount: "0.01", asset: "USD" }, { key: id });
  const [{ body }] = await Promise.all([paying.finally(() => (isOver = true)), ...offering]);
  assert.equal(body.status, "confirmed", body.code);
});

test("a desk that cannot pay gets nothing", async () => {
  const before = await north.balances("ann");
  assert.equal((await remit(north, east, { payee_asset: "KES", desk: liar.name })).status, "expired");
  assert.deepEqual(await north.balances("ann"), before);
});

test("a sender gets a desk's money only by the trade that it was quoted", async () => {
  const holdings = async () => (await liar.rival.state()).balances.map(({ asset, amount }) => [asset, amount]);
  const { basis } = await liar.rival.state();
  for (const kind of Object.keys(CHEATS)) await liar.cheat(kind, south, south.gateways[0]);
  await eventually("the ledger has them", async () => (await liar.rival.state()).basis.count === basis.count + Object.keys(CHEATS).length);
  await eventually("all have ended", async () => (await liar.rival.state()).open_entries === 0);
  assert.deepEqual(await holdings(), [[USD, "1"]]);
  await liar.cheat("none", south, south.gateways[0], () => {});
  await eventually("the fair trade settles", async () => (assert.deepEqual(await holdings(), [[KES, "110"]]), true));
});

test("a remittance is refunded once, though its payee's firm and then its sender's have changed their seeds", async () => {
  await Promise.all([north.addCustomer("gus", { name: "Gus" }, { USD: "3" }), east.addCustomer("hal", { name: "Hal" })]);
  const send = async () => {
    const payment = await remit(north, east, { from: "gus", to: "hal" });
    const { reference } = await entryOf(east, "hal", payment);
    return () => east.settle(`/v1/remittances/${reference}/refund`, {}).then(async ({ code, status }) => {
      if (!code) await north.receiver.expect("refund.received", (it) => it.refund_of === payment.id && it.customer === "gus");
      return code ?? status;
    });
  };
  const [first, second, third] = [await send(), await send(), await send()];
  assert.equal(await first(), "confirmed");
  await east.changeSeed();
  assert.deepEqual([await first(), await second()], ["already_refunded", "confirmed"]);
  await north.changeSeed();
  assert.deepEqual([await second(), await third()], ["already_refunded", "confirmed"]);
  assert.deepEqual([await north.balances("gus"), await east.balances("hal")], [{ USD: "3.00" }, {}]);
});

test("a desk's change of seed ends its earlier quotes, and later ones outlast a restart", async () => {
  const getQuote = () => north.settle("/v1/quotes", { amount: "1", asset: "USD", payee_asset: "KES" });
  const use = ({ quote }) => remit(north, east, { quote }).then(({ code, status }) => code ?? status);
  const earlier = await getQuote();
  await south.changeSeed();
  // The command does not wait for the running gateway to read the new seed, which this does.
  await eventually("the desk has followed", () => south.addCustomer("ivy"));
  const [early, later] = [await use(earlier), await getQuote()];
  await whileStopped(south, () => {});
  assert.deepEqual([early, await use(later)], ["quote_expired", "confirmed"]);
});
