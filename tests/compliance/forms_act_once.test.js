// Every form of the back office does one thing, though it is double-clicked or its answer is reloaded. A decision that waits is shown.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { SCREENS, isFitForAll, launchBrowser, openOffice } from "../gateway/browser.js";
import { Firm } from "../gateway/firms.js";
import { steer, untilItIs } from "../gateway/payouts.js";
import { Site, eventually, sqliteFile, startNetwork } from "../gateway/processes.js";

const GAPS_MS = [200, 350, 500];
/** No system takes clicks that are further apart for a double click. */
const LONGEST_GAP_MS = 900;
let site, network, north, east, browser, count = 0;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 240_000 } });
  const away = new Firm(site, network, "south", sqliteFile(site, "south"));
  north = new Firm(site, network, "north", sqliteFile(site, "north"), { screens: true, remittances: 'treasury_customers = ["float"]' });
  east = new Firm(site, network, "east", sqliteFile(site, "east"), { remittances: 'reserve_customer = "reserve"' });
  north.receiver.screen = ({ data }) => ({ verdict: data.amount === "80.00" ? "hold" : "allow" });
  [browser] = await Promise.all([launchBrowser(site), north.setUp([east, away]), east.setUp([north])]);
  await Promise.all([north.addCustomer("float", { name: "North" }, { USD: "100000" }), east.addCustomer("reserve", { name: "East" }, { USD: "100000" })]);
  await north.receiver.expect("review.allowed", ({ proposal }) => proposal.customer === "float");
});
after(() => site?.close());

const open = (t, path, firm = north) => openOffice(t, browser, `${firm.gateways[0].url}/office/${path}`, firm.token, SCREENS.desktop);
const button = (page, name) => page.getByRole("button", { name, exact: true }).first();
const press = (page, name) => Promise.all([page.waitForEvent("load", { timeout: 0 }), button(page, name).click({ timeout: 0 })]);
const said = async (page) => (await page.locator("main").innerText()).replace(/\s+/g, " ");
const usd = (to, amount, more) => ({ from: "float", to, amount, asset: "USD", ...more });
const twice = async (make) => [await make(), await make()];
const statusOf = async (path, firm = north) => (await firm.call("GET", `/v1/${path}`)).status;
const setBlock = (id, blocked) => north.call("PUT", `/v1/customers/${id}/controls`, { blocked });

/** Fills in the first form that has this button. */
async function fill(page, name, typed = {}) {
  await button(page, name).evaluate(({ form }, typed) => Object.entries(typed).forEach(([name, value]) => (form.elements[name].value = value)), typed);
  return page;
}

async function customer() {
  await north.addCustomer(`shop-${++count}`);
  return `shop-${count}`;
}

/** A shop is paid 100. */
async function sale() {
  const shop = await customer();
  await north.settle("/v1/payments", usd(shop, "100"));
  const [{ cursor }] = (await north.call("GET", `/v1/customers/${shop}/history`)).entries;
  return { shop, path: `customers/${shop}/entries/${cursor}`, left: async () => (await north.balances(shop)).USD };
}

const hold = (shop) => north.settle("/v1/holds", usd(shop, "5"));
const request = (shop) => north.settle("/v1/payment-requests", { to: shop, amount: "5", asset: "USD" });
const terms = (kind) => ({ kind, issuer: "east", customer: "float", amount: "10", asset: "USD", bank_reference: `NORTH-${++count}` });
const ordersLike = async ({ bank_reference }) => (await north.call("GET", `/v1/treasury/orders?bank_reference=${bank_reference}`)).orders.length;

/** Returns the firm's order, and the issuer's. */
async function treasuryOrder(kind) {
  const order = await north.settle("/v1/treasury/orders", terms(kind));
  return [order, await east.receiver.expect("treasury_order.awaiting_issuer", (it) => it.bank_reference === order.bank_reference)];
}

async function review() {
  const shop = await customer();
  await north.send("POST", "/v1/payments", usd(shop, "80"), { key: shop, token: north.tokensWithout.review });
  return north.receiver.expect("review.held", ({ proposal }) => proposal.counterparty === shop);
}

/** It keeps running, since its payee's firm is away. */
const payout = (more) => north.settle("/v1/payouts", { from: "float", asset: "USD", rows: [{ firm: "south", to: "sam", amount: "1" }], ...more }, { token: north.tokensWithout.review });

const REFUND = { amount: "25", reason: "It came back" };

/** For each form: its page, ready to be sent, its button, and a check that just that one thing was done. */
const FORMS = {
  async Refund(t) {
    const { path, left } = await sale();
    return [await fill(await open(t, path), "Refund", REFUND), "Refund", async () => assert.equal(await left(), "75.00")];
  },
  async "a refund's Send it again"(t) {
    const { shop, path, left } = await sale();
    const page = await fill(await open(t, path), "Refund", REFUND);
    const screening = t.mock.method(north.receiver, "screen", () => ({ verdict: "hold" }));
    await press(page, "Refund");
    screening.mock.restore();
    const { id } = await north.receiver.expect("review.held", ({ proposal }) => proposal.customer === shop);
    await north.call("PUT", `/v1/reviews/${id}/decision`, { allow: true }, { token: north.tokensWithout.pay });
    await eventually("it is paid", async () => (await left()) === "75.00");
    return [page, "Send it again", async () => assert.equal(await left(), "75.00")];
  },
  async "Refund that amount once more"(t) {
    const { path, left } = await sale();
    const pages = await twice(async () => fill(await open(t, path), "Refund", REFUND));
    for (const page of pages) await press(page, "Refund");
    return [pages[1], "Refund that amount once more", async () => assert.equal(await left(), "50.00")];
  },
  async Void(t) {
    const shop = await customer();
    const holds = await twice(() => hold(shop));
    const statuses = async () => (await Promise.all(holds.map(({ id }) => statusOf(`holds/${id}`)))).sort();
    return [await open(t, `merchants/holds?to=${shop}&status=open`), "Void", async () => assert.deepEqual(await statuses(), ["open", "voided"])];
  },
  async "a payment request's Cancel"(t) {
    const shop = await customer();
    const requests = await twice(() => request(shop));
    const statuses = async () => (await Promise.all(requests.map(({ id }) => statusOf(`payment-requests/${id}`)))).sort();
    return [await open(t, `merchants/requests?to=${shop}&status=open`), "Cancel", async () => assert.deepEqual(await statuses(), ["cancelled", "open"])];
  },
  async Pause(t) {
    const { id } = await untilItIs(north, await payout(), "running");
    t.after(() => steer(north, { id }, "cancel"));
    return [await open(t, `payouts/${id}`), "Pause", async () => assert.equal(await statusOf(`payouts/${id}`), "paused")];
  },
  async Approve(t) {
    const { id } = await payout({ needs_approval: true });
    t.after(() => steer(north, { id }, "cancel"));
    return [await open(t, `payouts/${id}`), "Approve", async () => assert.equal(await statusOf(`payouts/${id}`), "running")];
  },
  async "a review's Refuse"(t) {
    await twice(review);
    const held = async () => (await north.call("GET", "/v1/reviews")).reviews.length;
    const before = await held();
    return [await fill(await open(t, "reviews"), "Refuse", { note: "Fraud" }), "Refuse", async () => assert.equal(await held(), before - 1)];
  },
  async "a customer's Save"(t) {
    const shop = await customer();
    const page = await fill(await open(t, `customers?customer=${shop}`), "Save", { blocked: "true" });
    return [page, "Save", async () => assert.ok((await north.call("GET", `/v1/customers/${shop}/controls`)).blocked)];
  },
  async "Place the order"(t) {
    const order = terms("redemption");
    return [await fill(await open(t, "treasury"), "Place the order", order), "Place the order", async () => assert.equal(await ordersLike(order), 1)];
  },
  async "Place one more order"(t) {
    const order = terms("redemption");
    const pages = await twice(async () => fill(await open(t, "treasury"), "Place the order", order));
    for (const page of pages) await press(page, "Place the order");
    return [pages[1], "Place one more order", async () => assert.equal(await ordersLike(order), 2)];
  },
  async "a treasury order's Cancel"(t) {
    const orders = await twice(() => treasuryOrder("funding"));
    const statuses = () => Promise.all(orders.map(([{ id }]) => statusOf(`treasury/orders/${id}`)));
    return [await open(t, "treasury"), "Cancel", async () => assert.deepEqual(await statuses(), ["awaiting_issuer", "cancelled"])];
  },
  async Decide(t) {
    const orders = await twice(() => treasuryOrder("redemption"));
    const statuses = () => Promise.all(orders.map(([, { id }]) => statusOf(`treasury/orders/${id}`, east)));
    const page = await fill(await open(t, "treasury", east), "Decide", { decision: "complete", note: "FT1" });
    return [page, "Decide", async () => assert.deepEqual(await statuses(), ["awaiting_issuer", "completed"])];
  },
  async "a threshold's Save"(t) {
    const shop = await customer();
    const page = await fill(await open(t, "treasury"), "Save", { customer: shop, asset: "USD", below: "7" });
    return [page, "Save", async () => assert.ok((await north.call("GET", "/v1/treasury/thresholds")).thresholds.some((it) => it.customer === shop))];
  },
  async "a webhook's This one"(t) {
    const page = await open(t, "webhooks");
    return [page, "This one", () => assert.match(page.url(), /replayed=[01]$/)];
  },
};

/** Clicks twice at the place where the button is at first. Returns the different forms that were sent, and whether the clicks were close. */
async function doubleClick(page, name, gapMs) {
  await button(page, name).click({ trial: true });
  const [{ x, y, width, height }, sent] = [await button(page, name).boundingBox(), []];
  const [loaded, click] = [page.waitForEvent("load", { timeout: 0 }), () => page.mouse.click(x + width / 2, y + height / 2)];
  page.on("request", (it) => it.method() === "POST" && sent.push(`${it.url()} ${it.postData()}`));
  const began = Date.now();
  await Promise.all([click(), sleep(gapMs).then(click)]);
  const wasClose = Date.now() - began <= LONGEST_GAP_MS;
  await loaded;
  await eventually("the last page is still", () => page.evaluate(() => document.readyState === "complete" && document.getAnimations().length === 0));
  return { sent: [...new Set(sent)], wasClose };
}

for (const [form, prepare] of Object.entries(FORMS)) {
  for (const gapMs of GAPS_MS) {
    test(`two clicks on ${form}, ${gapMs} ms apart, do one thing`, async (t) => {
      const [page, name, check] = await prepare(t);
      const { sent, wasClose } = await doubleClick(page, name, gapMs);
      if (!wasClose) return t.skip("the machine was too busy to click twice in time");
      assert.equal(sent.length, 1, sent.join("\n"));
      await check();
    });
  }

  test(`no form can be clicked as the page of ${form} arrives, or the page that follows`, async (t) => {
    const [page, name, check] = await prepare(t);
    // However long the page took to be looked at, this puts it back to that moment of its life.
    const exposed = (ageMs) => {
      const forms = [...document.querySelectorAll("form[method=post]")];
      for (const form of forms) {
        form.style.display = "none";
        form.getBoundingClientRect();
        form.style.display = "";
      }
      for (const animation of document.getAnimations()) Object.assign(animation, { playbackRate: 0, currentTime: ageMs });
      const isExposed = (it) => {
        it.scrollIntoView({ block: "center" });
        const { x, y, width, height } = it.getBoundingClientRect();
        return document.elementFromPoint(x + width / 2, y + height / 2) === it;
      };
      const found = forms.flatMap((form) => [...form.querySelectorAll("button:enabled")]).filter(isExposed);
      for (const animation of document.getAnimations()) animation.cancel();
      return found.map((it) => it.textContent);
    };
    for (const ageMs of [0, LONGEST_GAP_MS]) assert.deepEqual(await page.evaluate(exposed, ageMs), []);
    await press(page, name);
    for (const ageMs of [0, LONGEST_GAP_MS]) assert.deepEqual(await page.evaluate(exposed, ageMs), []);
    await page.reload();
    await check();
  });
}

test("no form can be clicked before the stylesheet has arrived", async (t) => {
  const page = await open(t, "treasury");
  await page.route("**/style.css", (route) => route.abort());
  await page.reload();
  assert.deepEqual(new Set(await page.locator("form[method=post] button").evaluateAll((all) => all.map((it) => it.checkVisibility()))), new Set([false]));
});

test("reloading a refund that was refused pays nothing once its cause is gone, even at a gateway that has restarted", async (t) => {
  const { path, left } = await sale();
  const page = await fill(await open(t, path), "Refund", REFUND);
  await setBlock("float", true);
  await press(page, "Refund").finally(() => setBlock("float", false));
  assert.match(await said(page), /That did not work.* blocked/);
  await north.gateways[0].kill();
  north.gateways[0].start();
  await north.ready();
  for (let times = 0; times < 2; times++) await page.reload();
  assert.equal(await left(), "100.00");
  assert.match(await said(page), /Nothing was sent again/);
  await isFitForAll(page, "office-reloaded");
  await press(await fill(await open(t, path), "Refund", REFUND), "Refund");
  assert.equal(await left(), "75.00");
});

test("reloading any other form that was refused does nothing either", async (t) => {
  const page = await fill(await open(t, "treasury"), "Save", { customer: "newcomer", asset: "USD", below: "7" });
  await press(page, "Save");
  assert.match(await said(page), /That did not work/);
  await north.addCustomer("newcomer");
  await page.reload();
  assert.doesNotMatch(JSON.stringify(await north.call("GET", "/v1/treasury/thresholds")), /newcomer/);
});

test("a repeated refund's page names its payment, and offers no more once all is refunded", async (t) => {
  const { shop, path } = await sale();
  const pages = await twice(async () => fill(await open(t, path), "Refund", { ...REFUND, amount: "100" }));
  for (const page of pages) await press(page, "Refund");
  assert.match(await said(pages[1]), new RegExp(`already been ordered.* Customer ${shop} From float`));
  assert.equal(await pages[1].getByRole("button").count(), 0);
});

test("in a stall, each decision that waits is shown on its page, and no longer once it is recorded", async (t) => {
  const [shop, blocked, { id: held }, { id: waiting }] = [await customer(), await customer(), await review(), await payout({ needs_approval: true })];
  const [[funding], [, redemption], { id: placed }, { id: asked }] = [await treasuryOrder("funding"), await treasuryOrder("redemption"), await hold(shop), await request(shop)];
  await setBlock(blocked, true);
  const decisions = [
    [east, "POST", `treasury/orders/${redemption.id}/reject`, { note: "No" }, `treasury?bank_reference=${redemption.bank_reference}`, "reject it"],
    [north, "POST", `treasury/orders/${funding.id}/cancel`, {}, `treasury?bank_reference=${funding.bank_reference}`, "cancel it"],
    [north, "PUT", `treasury/thresholds/${shop}/USD`, { below: "9" }, "treasury?bank_reference=none", "change a threshold"],
    [north, "PUT", `customers/${blocked}/controls`, { blocked: false }, `customers?customer=${blocked}`, "unblock them"],
    [north, "PUT", `customers/${shop}/controls`, { blocked: false, daily_limits: { USD: "5" } }, `customers?customer=${shop}`, "change their limits"],
    [north, "PUT", `reviews/${held}/decision`, { allow: false }, "reviews", "refuse it"],
    [north, "POST", `payouts/${waiting}/reject`, {}, `payouts/${waiting}`, "cancel it"],
    [north, "POST", `holds/${placed}/void`, {}, `merchants/holds?to=${shop}`, "end it"],
    [north, "POST", `payment-requests/${asked}/cancel`, {}, `merchants/requests?to=${shop}`, "end it"],
  ];
  const signal = (name) => Promise.all(network.nodes.slice(2).map((node) => node.signal(name)));
  t.after(() => signal("SIGCONT"));
  await signal("SIGSTOP");
  const replies = await Promise.all(decisions.map(([firm, method, path, body]) => firm.send(method, `/v1/${path}`, body)));
  assert.deepEqual(replies.map(({ body }) => body.code), decisions.map(() => "try_later"));
  const pages = await Promise.all(decisions.map(([firm, , , , path]) => open(t, path, firm)));
  const notices = () => Promise.all(pages.map(async (page) => (await said(page)).match(/A decision to (?!change a threshold.*A decision)(.*?) waits for a ledger/)?.[1]));
  assert.deepEqual(await notices(), decisions.map((it) => it.at(-1)));
  assert.equal(await button(pages[0], "Decide").count(), 0);
  for (const place of [0, 7]) await isFitForAll(pages[place], `office-waiting-${place}`);
  await signal("SIGCONT");
  await eventually("none waits", async () => (await Promise.all(pages.map((page) => page.reload())), (await notices()).every((it) => !it)));
});
