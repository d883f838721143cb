// A form pays once, and undoes no colleague's block, whatever a person does with Back and whatever keeps its order waiting.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { SCREENS, isFitForAll, launchBrowser, openOffice } from "../gateway/browser.js";
import { Firm } from "../gateway/firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "../gateway/processes.js";

let site, network, north, east, browsers, count = 0;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 240_000 } });
  north = new Firm(site, network, "north", sqliteFile(site, "north"), { gateways: 2, screens: true, remittances: 'treasury_customers = ["float"]' });
  east = new Firm(site, network, "east", sqliteFile(site, "east"), { remittances: 'reserve_customer = "reserve"' });
  const [off, on] = await Promise.all([launchBrowser(site), launchBrowser(site, { hasCache: true }), north.setUp([east]), east.setUp([north])]);
  browsers = { off, on };
  await Promise.all([north.addCustomer("float", { name: "North" }, { USD: "100000" }), east.addCustomer("reserve", { name: "East" }, { USD: "1" })]);
});
after(() => site?.close());

const open = (t, path, { cache = "off", gateway = 0 } = {}) => openOffice(t, browsers[cache], `${north.gateways[gateway].url}/office/${path}`, north.token, SCREENS.desktop);

// These use only `evaluate`, since Playwright sees no navigation when a page comes from the back/forward cache.
const said = (page) => page.evaluate(() => document.querySelector("main").innerText.replace(/\s+/g, " "));

async function leave(page, how, argument) {
  await page.evaluate(() => ((window.hasLeft = true), addEventListener("pageshow", () => (window.hasLeft = false))));
  await page.evaluate(how, argument);
  await eventually("the next page is there", () => page.evaluate(() => document.readyState === "complete" && !window.hasLeft));
  return said(page);
}

const back = (page) => leave(page, () => void setTimeout(() => history.back()));

/** Types into the form that has this button, presses it, and returns what the next page says. */
const submit = (page, text, typed = {}) =>
  leave(page, ([text, typed]) => {
    const button = [...document.querySelectorAll("button")].find((it) => it.textContent === text);
    for (const [name, value] of Object.entries(typed)) button.form.elements[name].value = value;
    setTimeout(() => button.click());
  }, [text, typed]);

/** A shop is paid 100. Returns the path of that payment's page, and what the shop has left. */
async function sale() {
  const shop = `shop-${++count}`;
  await north.addCustomer(shop);
  await north.settle("/v1/payments", { from: "float", to: shop, amount: "100", asset: "USD" });
  const [{ cursor }] = (await north.call("GET", `/v1/customers/${shop}/history`)).entries;
  return { shop, path: `customers/${shop}/entries/${cursor}`, left: async () => (await north.balances(shop)).USD };
}

const PART = { amount: "30", reason: "One item came back" };
const redemption = () => ({ kind: "redemption", issuer: "east", customer: "float", amount: "1,000", asset: "USD", bank_reference: `NORTH-${++count}` });

async function ordersLike({ bank_reference }) {
  const { orders } = await north.call("GET", "/v1/treasury/orders");
  return orders.filter((it) => it.bank_reference.toUpperCase().replace(" ", "-") === bank_reference).length;
}

const setBlock = (id, blocked) => north.call("PUT", `/v1/customers/${id}/controls`, { blocked });
const isBlocked = async (id) => (await north.call("GET", `/v1/customers/${id}/controls`)).blocked;

for (const cache of ["off", "on"]) {
  describe(`with the back/forward cache ${cache}`, () => {
    test("a refund that is sent again after Back pays only once it has been confirmed as a second one", async (t) => {
      const { path, left } = await sale();
      const page = await open(t, path, { cache });
      assert.match(await submit(page, "Refund", PART), /^Payments The refund is confirmed/);
      for (const typed of [PART, { amount: "30.00", reason: "An item came back" }]) {
        await back(page);
        assert.match(await submit(page, "Refund", typed), /already been ordered. Nothing more was ordered just now.* The refund is confirmed/);
        assert.equal(await left(), "70.00");
      }
      assert.match(await submit(page, "Refund that amount once more"), /^Payments The refund is confirmed/);
      assert.equal(await left(), "40.00");
    });

    test("another amount can be refunded after Back", async (t) => {
      const { path, left } = await sale();
      const page = await open(t, path, { cache });
      await submit(page, "Refund", PART);
      await back(page);
      await submit(page, "Refund", { ...PART, amount: "20" });
      assert.equal(await left(), "50.00");
    });

    test("a redemption that is sent again after Back is placed only once it has been confirmed as a second one", async (t) => {
      const [page, order] = [await open(t, "treasury", { cache }), redemption()];
      await submit(page, "Place the order", order);
      for (const typed of [order, { ...order, amount: "2000", bank_reference: order.bank_reference.toLowerCase().replace("-", " ") }]) {
        await back(page);
        assert.match(await submit(page, "Place the order", typed), /already been placed.* A redemption of 1,000.00 USD/);
        assert.equal(await ordersLike(order), 1);
      }
      await submit(page, "Place one more order");
      assert.equal(await ordersLike(order), 2);
    });

    test("Back and Save does not end a colleague's later block", async (t) => {
      const { shop } = await sale();
      await setBlock(shop, true);
      const page = await open(t, `customers?customer=${shop}`, { cache });
      await submit(page, "Save", { blocked: "false" });
      await setBlock(shop, true);
      await back(page);
      await submit(page, "Save");
      assert.ok(await isBlocked(shop));
    });
  });
}

test("a page that showed an earlier block does not end a later one, even if it is saved twice", async (t) => {
  const { shop } = await sale();
  await setBlock(shop, true);
  const page = await open(t, `customers?customer=${shop}`);
  for (const blocked of [false, true]) await setBlock(shop, blocked);
  assert.match(await submit(page, "Save", { blocked: "false" }), /someone has changed/);
  await submit(page, "Save");
  assert.ok(await isBlocked(shop));
});

test("two clerks who confirm the same second refund pay it once", async (t) => {
  const { path, left } = await sale();
  const [first, ...others] = await Promise.all([0, 0, 1].map((gateway) => open(t, path, { gateway })));
  for (const page of [first, ...others]) await submit(page, "Refund", PART);
  await isFitForAll(others[0], "office-repeat");
  await Promise.all(others.map((page) => submit(page, "Refund that amount once more")));
  assert.equal(await left(), "40.00");
});

test("a refund that was refused can be made again once its cause is gone", async (t) => {
  const { shop, path, left } = await sale();
  const page = await open(t, path);
  await setBlock(shop, true);
  assert.match(await submit(page, "Refund", PART), /That did not work.* blocked/);
  await setBlock(shop, false);
  await submit(page, "Refund");
  assert.equal(await left(), "70.00");
});

test("a reason of spaces, and a point that may mark thousands, refund nothing", async (t) => {
  const { path, left } = await sale();
  const page = await open(t, path);
  assert.match(await submit(page, "Refund", { ...PART, reason: "   " }), /That did not work: give a reason/);
  assert.match(await submit(page, "Refund", { ...PART, amount: "1.200" }), /That did not work: .* write 1200 or 1.20/);
  assert.equal(await left(), "100.00");
});

test("a held refund shows on its payment's page, and is paid once though it is ordered again", async (t) => {
  const { path, left } = await sale();
  // The redemptions of earlier tests may still be under way.
  north.receiver.screen = ({ data }) => ({ verdict: data.kind === "refund" ? "hold" : "allow" });
  t.after(() => (north.receiver.screen = () => ({ verdict: "allow" })));
  assert.match(await submit(await open(t, path), "Refund", PART), /Nothing is paid yet/);
  const page = await open(t, path, { gateway: 1 });
  assert.match(await said(page), /A refund of 30.00 USD waits for a review/);
  assert.match(await submit(page, "Refund", PART), /already been ordered.* waits for a review/);
  const reviewer = await openOffice(t, browsers.off, `${north.gateways[0].url}/office/reviews`, north.tokensWithout.pay, SCREENS.desktop);
  assert.equal(await reviewer.getByRole("article").count(), 1);
  assert.match(await submit(reviewer, "Allow", { note: "  " }), /That did not work: give a note/);
  await submit(reviewer, "Allow", { note: "Checked" });
  await eventually("it is paid", async () => (await left()) === "70.00");
});

test("a refund that waited is not ordered again, by a reload or from another tab, once it has been refused", async (t) => {
  const { shop, path, left } = await sale();
  const screening = t.mock.method(north.receiver, "screen", ({ data }) => ({ verdict: data.kind === "refund" ? "hold" : "allow" }));
  const [first, page] = [await open(t, path), await open(t, path)];
  assert.match(await submit(first, "Refund", PART), /Nothing is paid yet/);
  const { id } = await north.receiver.expect("review.held", ({ proposal }) => proposal.customer === shop);
  await north.call("PUT", `/v1/reviews/${id}/decision`, { allow: false });
  screening.mock.restore();
  await first.reload();
  assert.match(await submit(page, "Refund", PART), /Nothing was ordered. A review has refused/);
  assert.equal(await left(), "100.00");
  await submit(page, "Order it anew");
  await eventually("it is paid", async () => (await left()) === "70.00");
});

for (const how of ["refused", "cancelled"]) {
  test(`a redemption that waited is not placed again, by a reload or from another tab, once it has been ${how}`, async (t) => {
    const amount = `${700 + ++count}.00`;
    const screening = t.mock.method(north.receiver, "screen", ({ data }) => ({ verdict: data.amount === amount ? "hold" : "allow" }));
    const [page, order] = [await open(t, "treasury"), { ...redemption(), amount }];
    await submit(page, "Place the order", order);
    assert.match(await submit(page, "Place the order", order), /already been placed/);
    const review = await north.receiver.expect("review.held", ({ proposal }) => proposal.amount === amount);
    const placed = async () => (await north.call("GET", `/v1/treasury/orders?bank_reference=${order.bank_reference}`)).orders[0];
    if (how === "refused") await north.call("PUT", `/v1/reviews/${review.id}/decision`, { allow: false }, { token: north.tokensWithout.pay });
    else await north.settle(`/v1/treasury/orders/${(await placed()).id}/cancel`, {});
    await eventually("it has ended", async () => ["failed", "cancelled"].includes((await placed()).status));
    screening.mock.restore();
    await page.reload();
    const other = await open(t, "treasury");
    await submit(other, "Place the order", order);
    assert.equal(await ordersLike(order), 1);
    await submit(other, "Order it anew");
    assert.equal(await ordersLike(order), 2);
  });
}

test("orders of a stall show on their pages at both twins, and are paid once though they are ordered again", async (t) => {
  const [{ path, left }, order] = [await sale(), redemption()];
  const pagesAt = (gateway) => Promise.all([path, "treasury"].map((it) => open(t, it, { gateway })));
  const send = ([refund, treasury]) => Promise.all([submit(refund, "Refund", PART), submit(treasury, "Place the order", order)]);
  const [first, second] = await Promise.all([0, 1].map(pagesAt));
  const signal = (name) => Promise.all(network.nodes.slice(2).map((node) => node.signal(name)));
  t.after(() => signal("SIGCONT"));
  await signal("SIGSTOP");
  for (const answer of await send(first)) assert.match(answer, /That is not decided yet/);
  const [refund, treasury] = await pagesAt(1);
  assert.match(await said(refund), /A refund of 30.00 USD is not decided yet/);
  assert.match(await said(treasury), /A redemption of 1,000.00 USD .* is not decided yet/);
  await signal("SIGCONT");
  await north.settle("/v1/payments", { from: "float", to: (await eventually("the network is back", sale)).shop, amount: "1", asset: "USD" }, { gateway: 1 });
  await send(second);
  assert.deepEqual([await left(), await ordersLike(order)], ["70.00", 1]);
});
