// Funding and redemption orders, and low balances. North is the firm, on SQLite, and east the issuer, with twins on PostgreSQL.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { SCREENS, isFitForAll, launchBrowser, openOffice, rows } from "./browser.js";
import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { randomHex } from "./rival.js";
import { SETBACKS, differsOnlyInDetails } from "./setbacks.js";

const ORDERS = "/v1/treasury/orders";
const FLOATS = Array.from({ length: 64 }, (_, place) => `float-${place}`);
let site, firm, issuer;
before(async () => {
  site = await Site.open();
  const network = await startNetwork(site);
  firm = new Firm(site, network, "north", sqliteFile(site, "north"), { remittances: `treasury_customers = ${JSON.stringify([...FLOATS, "nobody"])}`, compliance: 'approval_above = { USD = "500" }' });
  issuer = new Firm(site, network, "east", await startPostgres(site, "east-postgres"), { gateways: 2, remittances: 'reserve_customer = "reserve"\ntreasury_customers = ["reserve"]' });
  await Promise.all([firm, issuer].map((it) => it.setUp([firm, issuer])));
  for (const it of [firm, issuer]) it.receiver.mayDiffer = differsOnlyInDetails;
  await issuer.addCustomer("reserve", { name: "East's reserve" }, { USD: "100000" });
});
after(() => site?.close());

const place = (kind, customer, more, options) => firm.settle(ORDERS, { kind, issuer: "east", customer, amount: "100", asset: "USD", bank_reference: randomHex(6), ...more }, options);
const act = (at, { id }, action, note, options) => at.settle(`${ORDERS}/${id}/${action}`, { note }, options);
const told = (at, status, { id }) => at.receiver.expect(`treasury_order.${status}`, (it) => it.id === id);
/** The issuer's own order, once it has heard of the firm's. A funding that is only `placed` has no payment request yet. */
async function heard(placed) {
  const order = placed.status === "placed" && placed.kind === "funding" ? await told(firm, "awaiting_issuer", placed) : placed;
  return issuer.receiver.expect("treasury_order.awaiting_issuer", (it) => it.bank_reference === order.bank_reference && it.payment_request === order.payment_request);
}
const dollars = async (at, id) => (await eventually("the books answer", () => at.balances(id))).USD ?? "0.00";

async function newCustomer(amount) {
  const id = FLOATS.pop();
  await firm.addCustomer(id, { name: "North's float" });
  if (!amount) return id;
  const order = await place("funding", id, { amount });
  await act(issuer, await heard(order), "complete", "opening");
  await told(firm, "completed", order);
  return id;
}

describe("treasury orders", { concurrency: true }, () => {
  test("a funding is paid once, however often the issuer completes it, and its bank reference is then used up", async () => {
    const [float, key] = [await newCustomer(), randomHex(8)];
    const order = await place("funding", float, { bank_reference: "WIRE 1" }, { key });
    assert.deepEqual([order.status, await dollars(firm, float)], ["awaiting_issuer", "0.00"]);
    const theirs = await heard(order);
    assert.deepEqual([theirs.firm, theirs.customer, theirs.amount], ["north", "reserve", "100.00"]);
    await Promise.all([0, 1, 2, 3].map((gateway) => act(issuer, theirs, "complete", "BANK-77", { gateway })));
    assert.equal((await told(firm, "completed", order)).issuer_note, "BANK-77");
    await told(issuer, "completed", theirs);
    assert.equal((await act(issuer, theirs, "reject", "no")).code, "already_decided");
    assert.equal((await act(firm, order, "cancel")).code, "already_paid");
    assert.equal((await place("funding", float, { bank_reference: "WIRE 1" }, { key })).status, "completed");
    assert.equal((await place("funding", float, { bank_reference: "WIRE 2" }, { key })).code, "key_reused");
    const again = await place("funding", float, { bank_reference: "WIRE 1" });
    assert.match((await told(firm, "rejected", again)).issuer_note, /has been used/);
    assert.equal(await dollars(firm, float), "100.00");
    const { orders } = await firm.call("GET", `${ORDERS}?bank_reference=WIRE+1`);
    assert.deepEqual(orders.map(({ status }) => status), ["rejected", "completed"]);
  });

  test("a funding that is rejected or cancelled cannot be paid, and frees its bank reference", async () => {
    const [float, more] = [await newCustomer(), { bank_reference: "WIRE 3" }];
    const rejected = await place("funding", float, more);
    assert.equal((await act(issuer, await heard(rejected), "reject", "we got 90")).status, "rejected");
    assert.equal((await told(firm, "rejected", rejected)).issuer_note, "we got 90");
    const cancelled = await place("funding", float, more);
    const theirs = await heard(cancelled);
    assert.equal((await act(firm, cancelled, "cancel")).status, "cancelled");
    await told(issuer, "cancelled", theirs);
    for (const { payment_request } of [rejected, cancelled]) {
      const byHand = { from: "reserve", qr: `trellis:north/${payment_request}`, amount: "100", asset: "USD" };
      assert.equal((await issuer.settle("/v1/payment-requests/pay", byHand)).code, "no_longer_open");
    }
  });

  test("when a cancellation races a completion, both firms end with the same status, and the money follows it", async () => {
    await Promise.all([0, 60, 120, 200, 300, 500].map(async (delay) => {
      const float = await newCustomer();
      const order = await place("funding", float);
      const theirs = await heard(order);
      const [, { status = "completed" }] = await Promise.all([act(issuer, theirs, "complete", "B"), sleep(delay).then(() => act(firm, order, "cancel"))]);
      await Promise.all([told(firm, status, order), told(issuer, status, theirs)]);
      assert.equal(await dollars(firm, float), status === "completed" ? "100.00" : "0.00");
    }));
  });

  test("a funding that the reserve cannot pay waits, and is completed once it can", async () => {
    await issuer.addCustomer("reserve", {}, { KES: "1" });
    const order = await place("funding", await newCustomer(), { asset: "KES" });
    const theirs = await heard(order);
    await act(issuer, theirs, "complete", "B");
    await issuer.receiver.expect("treasury_order.awaiting_issuer", (it) => it.id === theirs.id && it.problem === "insufficient_funds");
    await issuer.deposit(issuer.customers.get("reserve"), "100", "KES");
    await eventually("the reserve is filled", async () => (await issuer.balances("reserve")).KES === "101.00");
    await act(issuer, theirs, "complete", "B");
    await told(firm, "completed", order);
  });

  test("a redemption takes the money first, and gives it back only if it is rejected", async () => {
    const float = await newCustomer("250");
    const [kept, returned] = await Promise.all([place("redemption", float), place("redemption", float)]);
    const [first, second] = await Promise.all([heard(kept), heard(returned)]);
    assert.equal((await act(firm, kept, "cancel")).code, "already_paid");
    assert.equal((await told(firm, "failed", await place("redemption", float))).problem, "insufficient_funds");
    await Promise.all([act(issuer, first, "complete", "OUT-5"), ...[0, 1].map((gateway) => act(issuer, second, "reject", "closed account", { gateway }))]);
    assert.equal((await told(firm, "completed", kept)).issuer_note, "OUT-5");
    await told(firm, "rejected", returned);
    assert.equal((await act(issuer, first, "reject", "late")).code, "already_decided");
    assert.equal((await act(issuer, second, "complete", "late")).code, "already_decided");
    assert.equal(await dollars(firm, float), "150.00");
  });

  test("a large redemption waits for a second approver", async () => {
    const float = await newCustomer("600");
    const placing = place("redemption", float, { amount: "600" });
    const review = await firm.receiver.expect("review.held", (it) => it.proposal.customer === float);
    assert.deepEqual([(await placing).status, await dollars(firm, float)], ["paying", "600.00"]);
    await firm.call("PUT", `/v1/reviews/${review.id}/decision`, { allow: true }, { token: firm.tokensWithout.pay });
    await heard(await placing);
  });

  test("an order that cannot be carried out fails, and a malformed or unauthorized one is not placed", async () => {
    const float = await newCustomer();
    await firm.addCustomer("thief", { name: "Not listed" });
    for (const [more, problem] of [[{ customer: "thief" }, "unknown_customer"], [{ customer: "nobody" }, "unknown_customer"], [{ issuer: "west" }, "unknown_firm"]]) {
      assert.equal((await told(firm, "failed", await place("funding", float, more))).problem, problem);
    }
    const toNoIssuer = await issuer.settle(ORDERS, { kind: "redemption", issuer: "north", customer: "reserve", amount: "1", asset: "USD", bank_reference: "x" });
    assert.equal((await told(issuer, "failed", toNoIssuer)).problem, "declined");
    for (const more of [{ amount: "0" }, { asset: "XXX" }, { bank_reference: "" }, { bank_reference: "x".repeat(65) }, { issuer: "north" }, { customer: "+12025550101" }]) {
      assert.equal((await place("funding", float, more)).code, "bad_request", JSON.stringify(more));
    }
    const order = await place("funding", float);
    assert.equal((await act(firm, order, "complete", "mine")).code, "bad_request");
    const { status } = await issuer.send("POST", `${ORDERS}/${(await heard(order)).id}/complete`, { note: "B" }, { token: issuer.tokensWithout.treasury });
    assert.equal(status, 403);
  });

  test("a balance that falls below its threshold is reported once for each fall, and counted while it is low", async () => {
    const [float, other] = await Promise.all([newCustomer("100"), newCustomer()]);
    const move = (from, to, amount) => firm.settle("/v1/payments", { from, to, amount, asset: "USD" });
    const counted = async () => (await firm.call("GET", "/metrics")).match(/^trellis_gateway_low_balances (\d+)/m)[1];
    assert.equal((await firm.call("PUT", `/v1/treasury/thresholds/${float}/USD`, { below: "50" })).low, false);
    for (const [from, to, amount, low] of [[float, other, "50", "0"], [float, other, "1", "1"], [float, other, "1", "1"], [other, float, "2", "0"], [float, other, "30", "1"]]) {
      await move(from, to, amount);
      assert.equal(await counted(), low);
    }
    for (const balance of ["49.00", "20.00"]) await firm.receiver.expect("balance.low", (it) => it.balance === balance);
    assert.equal([...firm.receiver.events.values()].filter(({ type }) => type === "balance.low").length, 2);
    await firm.call("PUT", `/v1/treasury/thresholds/${float}/USD`, { below: "0" });
    assert.deepEqual([await firm.call("GET", "/v1/treasury/thresholds"), await counted()], [{ thresholds: [] }, "0"]);
  });
});

test("a treasurer orders a funding in the back office, and the issuer's clerk completes it", async (t) => {
  const [browser, float, reference] = [await launchBrowser(site), await newCustomer(), "<b>wire</b>"];
  const page = await openOffice(t, browser, `${firm.gateways[0].url}/office/treasury`, firm.token, SCREENS.phone);
  await isFitForAll(page, "treasury");
  const input = (label) => page.getByRole("textbox", { name: label, exact: true });
  for (const [label, text] of Object.entries({ Issuer: "east", Customer: float, Amount: "1,50", Asset: "usd", "Bank reference": reference })) await input(label).fill(text);
  await page.getByText("Place the order").click();
  assert.match(await page.getByRole("alert").innerText(), /is no amount/);
  await input("Amount").fill("1,500");
  await page.getByText("Place the order").click();
  assert.ok((await rows(page))[0].includes(reference));
  await issuer.receiver.expect("treasury_order.awaiting_issuer", (it) => it.bank_reference === reference);
  const clerks = await openOffice(t, browser, `${issuer.gateways[0].url}/office/treasury?${new URLSearchParams({ bank_reference: reference })}`, issuer.token, SCREENS.desktop);
  await isFitForAll(clerks, "treasury-of-an-issuer");
  await clerks.getByLabel("Transfer's id, or reason").fill("BANK-9");
  await clerks.getByLabel("Decision").selectOption("complete");
  await clerks.getByRole("button", { name: "Decide" }).click();
  await firm.receiver.expect("treasury_order.completed", (it) => it.bank_reference === reference);
  assert.equal(await dollars(firm, float), "1500.00");
});

for (const setback of ["a backup", "an empty database"]) {
  test(`orders that are under way when both firms go back to ${setback} are each paid once`, async () => {
    // A payment waits for its sender's name, which a back end sends again after a restore.
    const nameAgain = (at, id) => eventually("the name is back", () => at.addCustomer(id, { name: "Named again" }));
    await nameAgain(issuer, "reserve");
    const [float, reserve] = [await newCustomer("400"), Number(await dollars(issuer, "reserve"))];
    const undo = await Promise.all([firm, issuer].map((it) => SETBACKS[setback](it)));
    const plans = [["funding", "complete", "completed"], ["funding", "reject", "rejected"], ["redemption", "complete", "completed"], ["redemption", "reject", "rejected"]];
    const runs = Promise.all([...plans, ...plans, plans[0]].map(async ([kind, action, status], turn) => {
      await sleep(250 * turn);
      const order = await place(kind, float);
      const theirs = await heard(order);
      await act(issuer, theirs, action, "B", { gateway: turn });
      await Promise.all([told(firm, status, order), told(issuer, status, theirs)]);
      return { order, theirs, action, status };
    }));
    for (const goBack of undo) await sleep(900).then(goBack);
    await Promise.all([nameAgain(issuer, "reserve"), nameAgain(firm, float)]);
    const ended = await runs;
    for (const it of [firm, issuer]) await SETBACKS["an empty database"](it)();
    for (const { order, theirs, action, status } of ended) {
      assert.equal((await act(issuer, theirs, action, "B")).status, status);
      assert.equal((await place(order.kind, float, { bank_reference: order.bank_reference }, { key: order.idempotency_key })).status, status);
    }
    assert.deepEqual([await dollars(firm, float), Number(await dollars(issuer, "reserve"))], ["500.00", reserve - 100]);
    assert.deepEqual([firm.receiver.faults, issuer.receiver.faults], [[], []]);
  });
}
