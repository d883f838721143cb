// A treasury order's money moves by ordinary remittances and payment requests, but only as the order says. East is north's issuer.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";

import { knownBug } from "../known_bugs.js";
import { Firm } from "./firms.js";
import { outcome, speakAs } from "./partner_firms.js";
import { Site, eventually, sqliteFile, startNetwork, trellis } from "./processes.js";
import { CENT, randomHex } from "./rival.js";
import { SETBACKS, loseSpare, whileStopped } from "./setbacks.js";

const ORDERS = "/v1/treasury/orders";
/** Each firm's screening service refuses a credit of its amount. */
const REFUSED = { north: "13.00", east: "17.00" };
let site, firm, issuer;

before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  firm = new Firm(site, network, "north", sqliteFile(site, "north"), { remittances: 'treasury_customers = ["float"]', screens: true, compliance: 'approval_above = { USD = "500" }' });
  issuer = new Firm(site, network, "east", sqliteFile(site, "east"), { remittances: 'reserve_customer = "reserve"', screens: true });
  for (const it of [firm, issuer]) it.receiver.screen = ({ type, data }) => ({ verdict: type === "credit.proposed" && data.amount === REFUSED[it.name] ? "refuse" : "allow" });
  await Promise.all([firm.setUp([issuer]), issuer.setUp([firm])]);
  await Promise.all([[firm, "float"], [firm, "ann"], [issuer, "reserve"]].map(([it, id]) => it.addCustomer(id, { name: id }, { USD: "10000" })));
});
after(() => site?.close());

const place = (kind, more) => firm.settle(ORDERS, { kind, issuer: "east", customer: "float", amount: "100", asset: "USD", bank_reference: randomHex(6), ...more });
const act = (at, { id }, action, note) => at.settle(`${ORDERS}/${id}/${action}`, { note });
const heard = (order) => issuer.receiver.expect("treasury_order.awaiting_issuer", (it) => it.bank_reference === order.bank_reference);
const once = (order, holds) => eventually("the order has moved on", () => firm.call("GET", `${ORDERS}/${order.id}`).then((it) => holds(it) && it), 30_000);
const ended = (order) => once(order, ({ status }) => !["placed", "paying", "awaiting_issuer"].includes(status));
const refund = (at, { id }, more = {}) => at.settle(`/v1/incoming/${id}/refund`, more);
const creditFor = (at, { bank_reference }) =>
  eventually("the money has come", async () => (await at.call("GET", "/v1/incoming")).payments.find(({ entry }) => entry.details?.bank_reference === bank_reference));

const restartWith = (text) => whileStopped(issuer, () => writeFile(issuer.config, text)).then(() => issuer.ready());
const remit = (details) => firm.settle("/v1/remittances", { from: "ann", firm: "east", to: "reserve", amount: "60", asset: "USD", details });

/** An ordinary remittance, once its payee may spend it. */
async function remitFee(details) {
  const fee = await remit(details);
  await issuer.receiver.expect("remittance.received", (it) => it.details?.bank_reference === details.bank_reference);
  await eventually("the credit is allowed", async () => (await issuer.call("GET", "/v1/reviews?state=screening")).reviews.length === 0);
  return fee;
}

/** What the issuer says if the firm calls that remittance a redemption. */
async function claim({ ledger_payment }, bank_reference) {
  const [notice, liar] = [{ kind: "redemption", link: ledger_payment.slice(0, 32), money: CENT, bank_reference }, await speakAs("north", issuer)];
  return eventually("the issuer answers", () => liar.ask({ treasury: notice }).then((it) => !it.Err?.retry && outcome(it.Ok ?? it.Err)));
}

describe("a treasury order", { concurrency: true }, () => {
  test("one bank reference pays once, however it is spelt", async () => {
    const first = await place("funding", { bank_reference: "North-41" });
    await act(issuer, await heard(first), "complete", "FT1");
    for (const bank_reference of ["NORTH-41", "north 41"]) assert.equal((await ended(await place("funding", { bank_reference }))).status, "rejected");
  });

  test("an order's own payment is never taken for one by hand", async () => {
    const orders = await Promise.all(Array.from({ length: 30 }, () => place("funding", { amount: "1" })));
    for (const order of orders) assert.equal((await act(issuer, await heard(order), "complete", "FT0")).problem ?? "none", "none");
  });

  test("a redemption cannot be refunded by hand, in part while it is open, or once it is completed", async () => {
    const order = await place("redemption");
    const theirs = await heard(order);
    const credit = await creditFor(issuer, order);
    const inPart = await refund(issuer, credit, { amount: "40" });
    const completed = await act(issuer, theirs, "complete", "FT2");
    assert.deepEqual([outcome(inPart), outcome(await refund(issuer, credit, { amount: "60" }))], ["declined", "declined"]);
    assert.deepEqual([credit.refundable, completed.amount, (await ended(order)).amount], ["0.00", "100.00", "100.00"]);
  });

  test("a funding cannot be cancelled, paid or refunded by the merchants' routes", async () => {
    const order = await place("funding");
    const theirs = await heard(order);
    const pay = (at, from) => at.settle("/v1/payment-requests/pay", { from, qr: `trellis:north/${theirs.payment_request}`, amount: "100", asset: "USD" });
    const tries = [await firm.settle(`/v1/payment-requests/${theirs.payment_request}/cancel`, {}), await pay(firm, "ann"), await pay(issuer, "reserve")];
    assert.deepEqual(tries.map(outcome), Array(3).fill("declined"));
    await act(issuer, theirs, "complete", "FT3");
    assert.equal((await ended(order)).status, "completed");
    assert.equal(outcome(await refund(firm, await creditFor(firm, order))), "declined");
  });

  test("a funding that the firm's review refuses is not completed, and fails once it is sent back", async () => {
    const order = await place("funding", { amount: REFUSED.north });
    await act(issuer, await heard(order), "complete", "FT4");
    assert.equal((await once(order, (it) => it.problem)).status, "awaiting_issuer");
    assert.equal(outcome(await refund(firm, await creditFor(firm, order))), "confirmed");
    assert.equal((await ended(order)).status, "failed");
  });

  test("a redemption that the issuer's review refuses shows that, and is rejected once it is sent back", async () => {
    const order = await place("redemption", { amount: REFUSED.east });
    assert.equal((await once(order, (it) => it.problem)).problem, "declined");
    assert.equal(outcome(await refund(issuer, await creditFor(issuer, order))), "confirmed");
    assert.equal((await ended(order)).status, "rejected");
  });

  test("a redemption that waits for an approver can be cancelled, and then cannot be allowed", async () => {
    const order = await place("redemption", { amount: "600" });
    const review = await firm.receiver.expect("review.held", (it) => it.proposal.amount === "600.00");
    assert.match(outcome(await act(firm, order, "cancel")), /cancelled|failed/);
    const { body } = await firm.send("PUT", `/v1/reviews/${review.id}/decision`, { allow: true }, { token: firm.tokensWithout.pay });
    assert.equal(body.code, "already_decided");
  });

  test("an issuer that follows an open funding adds nothing to the firm's audit log", async () => {
    const order = await place("funding");
    const theirs = await heard(order);
    await act(firm, order, "cancel");
    await issuer.receiver.expect("treasury_order.cancelled", (it) => it.id === theirs.id);
    assert.doesNotMatch(JSON.stringify(await firm.call("GET", "/v1/audit?limit=1000")), new RegExp(theirs.payment_request));
  });
});

for (const [who, restored] of [["the issuer has", () => [issuer]], ["both firms have", () => [firm, issuer]]]) {
  test(`a redemption that was being screened reaches the issuer's staff, though ${who} lost its details`, async (t) => {
    const backups = await Promise.all(restored().map(({ database }) => database.dump()));
    const screening = t.mock.method(issuer.receiver, "screen", ({ type }) => (type === "credit.proposed" ? 500 : { verdict: "allow" }));
    const order = await once(await place("redemption"), ({ status }) => status === "awaiting_issuer");
    const { entry } = await creditFor(issuer, order);
    await whileStopped({ gateways: restored().flatMap(({ gateways }) => gateways) }, () => Promise.all([...backups.map((putBack) => putBack()), ...restored().map(loseSpare)]));
    screening.mock.restore();
    // Nobody can say any more who sent it, so no service can screen it.
    if (backups.length > 1) {
      await issuer.receiver.expect("review.held", ({ id }) => id === entry.review);
      await issuer.call("PUT", `/v1/reviews/${entry.review}/decision`, { allow: true });
    }
    await act(issuer, await heard(order), "complete", "FT5");
    assert.equal((await ended(order)).status, "completed");
  });
}

test("a redemption that was paid to a former reserve shows a problem, and is rejected once it is sent back", async (t) => {
  const screening = t.mock.method(issuer.receiver, "screen", ({ type }) => (type === "credit.proposed" ? 500 : { verdict: "allow" }));
  const order = await place("redemption");
  const credit = await creditFor(issuer, order);
  const settings = await readFile(issuer.config, "utf8");
  t.after(() => restartWith(settings));
  await restartWith(settings.replace('"reserve"', '"new-reserve"'));
  screening.mock.restore();
  assert.equal((await once(order, (it) => it.problem)).problem, "declined");
  await issuer.receiver.expect("review.allowed", ({ id }) => id === credit.entry.review);
  assert.equal(outcome(await refund(issuer, credit)), "confirmed");
  assert.equal((await ended(order)).status, "rejected");
});

test("a funding that is cancelled while its payment waits for a review ends at the issuer too", async (t) => {
  t.mock.method(issuer.receiver, "screen", ({ data }) => ({ verdict: data.amount === "23.00" ? "hold" : "allow" }));
  const order = await place("funding", { amount: "23" });
  const theirs = await act(issuer, await heard(order), "complete", "FT6");
  const review = await issuer.receiver.expect("review.held", (it) => it.proposal.amount === "23.00");
  assert.equal(outcome(await act(firm, order, "cancel")), "cancelled");
  await issuer.receiver.expect("treasury_order.cancelled", ({ id }) => id === theirs.id);
  await issuer.receiver.expect("review.refused", ({ id }) => id === review.id);
});

test("no redemption shows among the issuer's refusals", async () => {
  const refusals = () => issuer.call("GET", "/v1/refusals");
  const before = await refusals();
  await heard(await place("redemption"));
  assert.deepEqual(await refusals(), before);
});

knownBug(1542, test)("a cancelled funding ends at the issuer, though the token that completed it is gone", { timeout: 600_000 }, async (t) => {
  t.mock.method(issuer.receiver, "screen", ({ data }) => ({ verdict: data.amount === "29.00" ? "hold" : "allow" }));
  const [settings, token] = [await readFile(issuer.config, "utf8"), (await trellis("gateway", "token", issuer.config, "clerk", "treasury")).trim()];
  const hasClerk = async () => (await trellis("gateway", "records", issuer.config)).split("\n").findLast((line) => line.includes('"policy"')).includes('"clerk"');
  await restartWith(await readFile(issuer.config, "utf8"));
  await eventually("the log has the token", hasClerk);
  const order = await place("funding", { amount: "29" });
  const { id } = await issuer.settle(`${ORDERS}/${(await heard(order)).id}/complete`, { note: "FT7" }, { token });
  await issuer.receiver.expect("review.held", (it) => it.proposal.amount === "29.00");
  await restartWith(settings);
  await eventually("the log has revoked it", async () => !(await hasClerk()));
  await act(firm, order, "cancel");
  const isCancelled = async () => (await issuer.call("GET", `${ORDERS}/${id}`)).status === "cancelled";
  assert.ok(await eventually("it is cancelled", isCancelled, 5_000).catch(() => false), "it is still paying");
});

test("a remittance to a customer who later becomes the reserve cannot be claimed as a redemption", async (t) => {
  await heard(await place("redemption"));
  const settings = await readFile(issuer.config, "utf8");
  const putBack = await issuer.database.dump();
  await restartWith(settings.replace('"reserve"', '"new-reserve"'));
  const fee = await remitFee({ bank_reference: "N-2" });
  t.after(() => (firm.gateways[0].start(), firm.ready()));
  await firm.gateways[0].kill();
  await whileStopped(issuer, () => Promise.all([putBack(), loseSpare(issuer), writeFile(issuer.config, settings)]));
  await issuer.ready();
  assert.equal(await claim(fee, "N-2"), "declined");
});

test("a customer's remittance to the reserve cannot be claimed as a redemption, even once its details are lost", async () => {
  const goBack = await SETBACKS["a backup"](issuer);
  const fee = await remitFee({ bank_reference: "N-1" });
  assert.equal(await claim(fee, "N-1"), "declined");
  assert.equal(outcome(await remit({ bank_reference: "N-1", treasury_order: "tre_1" })), "bad_request");
  await firm.gateways[0].kill();
  await goBack();
  assert.equal(await claim(fee, "N-1"), "declined");
});
