// A slow second click does no other act, typing at once is not lost, and all that waits in a stall is shown.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { SCREENS, launchBrowser, openOffice } from "./browser.js";
import { Firm } from "./firms.js";
import { untilItIs } from "./payouts.js";
import { Site, sqliteFile, startNetwork } from "./processes.js";

let site, network, north, browser, count = 0;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 240_000 } });
  const away = new Firm(site, network, "south", sqliteFile(site, "south"));
  north = new Firm(site, network, "north", sqliteFile(site, "north"));
  [browser] = await Promise.all([launchBrowser(site), north.setUp([away])]);
  await north.addCustomer("float", { name: "North" }, { USD: "100000" });
});
after(() => site?.close());

const open = (t, path) => openOffice(t, browser, `${north.gateways[0].url}/office/${path}`, north.token, SCREENS.desktop);
const button = (page, name) => page.getByRole("button", { name, exact: true }).first();
const press = (page, name) => Promise.all([page.waitForEvent("load", { timeout: 0 }), button(page, name).click({ timeout: 0 })]);
const statusOf = async (path) => (await north.call("GET", `/v1/${path}`)).status;
const usd = (to, amount) => ({ from: "float", to, amount, asset: "USD" });
const payout = async () => untilItIs(north, await north.settle("/v1/payouts", { from: "float", asset: "USD", rows: [{ firm: "south", to: "sam", amount: "1" }] }), "running");

async function customer() {
  const id = `shop-${++count}`;
  await north.addCustomer(id);
  return id;
}

async function clickTwice(page, name, gapMs) {
  await button(page, name).click({ trial: true });
  const { x, y, width, height } = await button(page, name).boundingBox();
  const click = () => page.mouse.click(x + width / 2, y + height / 2);
  await Promise.all([click(), sleep(gapMs).then(click)]);
  await sleep(1500);
}

for (const gapMs of [1200, 1600]) {
  test(`two clicks on Void, ${gapMs} ms apart, end one hold`, async (t) => {
    const shop = await customer();
    const holds = [await north.settle("/v1/holds", usd(shop, "5")), await north.settle("/v1/holds", usd(shop, "5"))];
    await clickTwice(await open(t, `merchants/holds?to=${shop}&status=open`), "Void", gapMs);
    assert.deepEqual((await Promise.all(holds.map(({ id }) => statusOf(`holds/${id}`)))).sort(), ["open", "voided"]);
  });

  test(`two clicks on Cancel, ${gapMs} ms apart, end one request, though another was ended before`, async (t) => {
    const shop = await customer();
    const requests = await Promise.all([1, 2, 3].map(() => north.settle("/v1/payment-requests", { to: shop, amount: "5", asset: "USD" })));
    const page = await open(t, `merchants/requests?to=${shop}&status=open`);
    await press(page, "Cancel");
    await clickTwice(page, "Cancel", gapMs);
    assert.deepEqual((await Promise.all(requests.map(({ id }) => statusOf(`payment-requests/${id}`)))).sort(), ["cancelled", "cancelled", "open"]);
    assert.equal(await page.locator("tbody tr").count(), 3);
  });

  test(`two clicks on Pause, ${gapMs} ms apart, leave it paused`, async (t) => {
    const { id } = await payout();
    await clickTwice(await open(t, `payouts/${id}`), "Pause", gapMs);
    assert.equal(await statusOf(`payouts/${id}`), "paused");
  });
}

test("a field takes a click as soon as its page has arrived", async (t) => {
  const page = await open(t, "treasury");
  const field = page.locator("form[method=post] input[name=amount]").first();
  const { x, y } = await field.evaluate((it) => (it.scrollIntoView(), it.getBoundingClientRect().toJSON()));
  await page.mouse.click(x + 10, y + 10);
  await page.keyboard.type("25");
  assert.equal(await field.inputValue(), "25");
});

const signal = (name) => Promise.all(network.nodes.slice(2).map((node) => node.signal(name)));

test("after a stall, two clicks on Send it again make one refund", async (t) => {
  const [gapsMs, sales] = [[200, 450, 1200, 1600], []];
  for (const gapMs of gapsMs) {
    const shop = await customer();
    await north.settle("/v1/payments", usd(shop, "100"));
    const [{ cursor }] = (await north.call("GET", `/v1/customers/${shop}/history`)).entries;
    const page = await open(t, `customers/${shop}/entries/${cursor}`);
    await button(page, "Refund").evaluate(({ form }) => ([form.amount.value, form.reason.value] = ["25", "Back"]));
    sales.push({ gapMs, shop, page });
  }
  t.after(() => signal("SIGCONT"));
  await signal("SIGSTOP");
  await Promise.all(sales.map(({ page }) => press(page, "Refund")));
  await Promise.all(sales.map(({ page }) => press(page, "Send it again")));
  await signal("SIGCONT");
  await sleep(10_000);
  for (const { page, gapMs } of sales) await clickTwice(page, "Send it again", gapMs);
  assert.deepEqual(await Promise.all(sales.map(async ({ shop }) => (await north.balances(shop)).USD)), gapsMs.map(() => "75.00"));
});

test("in a stall, a hold's capture is shown", async (t) => {
  const shop = await customer();
  const hold = await north.settle("/v1/holds", usd(shop, "5"));
  t.after(() => signal("SIGCONT"));
  await signal("SIGSTOP");
  await north.send("POST", `/v1/holds/${hold.id}/capture`, {}, { key: "capture" });
  const page = await open(t, `merchants/holds?to=${shop}`);
  assert.match(await page.locator("main").innerText(), /capture it waits for a ledger/);
  assert.equal(await button(page, "Void").count(), 0);
});
