// The back office says what happened, on its pages, in the audit log and in CSV: also after a double click and during a stall.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";

import { SCREENS, isFitForAll, launchBrowser, openOffice } from "../gateway/browser.js";
import { Firm, http } from "../gateway/firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "../gateway/processes.js";

let site, network, browser, north, east;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0, max_lifetime_ms: 240_000 } });
  north = new Firm(site, network, "north", sqliteFile(site, "north"));
  east = new Firm(site, network, "east", await startPostgres(site, "east-postgres"), { compliance: "# no rules" });
  [browser] = await Promise.all([launchBrowser(site), north.setUp([east]), east.setUp([north])]);
  await north.addCustomer("maria", { name: "Maria Lopez" }, { USD: "1000" });
});
after(() => site?.close());

const open = (t, path, firm = east) => openOffice(t, browser, `${firm.gateways[0].url}/office/${path}`, firm.token, SCREENS.desktop);
const button = (page, name) => page.getByRole("button", { name, exact: true });
const press = (page, name) => Promise.all([page.waitForEvent("load", { timeout: 0 }), button(page, name).click({ timeout: 0 })]);
const said = (page) => page.locator("main").innerText();
/** What the audit log has for a route, beside the requests themselves. */
const outcomes = async (route) => (await east.database.query(`SELECT detail FROM audit WHERE action LIKE 'POST /office/${route}'`)).map(({ detail }) => JSON.parse(detail)).filter(({ form }) => !form);

/** The browser drops the first request when the second click comes. */
async function doubleClick(page, name, gapMs) {
  const loaded = page.waitForEvent("load");
  await button(page, name).evaluate((it, gapMs) => (it.click(), void setTimeout(() => it.click(), gapMs)), gapMs);
  await loaded;
}

/** Returns the path of its entry's page. */
async function withRemittance(id) {
  await east.addCustomer(id);
  await north.settle("/v1/remittances", { from: "maria", firm: "east", to: id, amount: "10", asset: "USD" });
  const { cursor } = await east.receiver.expect("remittance.received", ({ customer }) => customer === id);
  return `customers/${id}/entries/${cursor}`;
}

async function isRefundedOnce(page, id) {
  assert.match(await said(page), /The refund is confirmed/);
  const { entries } = await east.call("GET", `/v1/customers/${id}/history`);
  assert.deepEqual(entries.map(({ amount, kind }) => `${amount} ${kind}`), ["-10.00 refund_sent", "10.00 remittance_received"]);
}

async function download(page) {
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name: "Download as CSV" }).click()]);
  const [head, ...lines] = (await readFile(await file.path(), "utf8")).trim().split("\r\n").map((line) => line.split(","));
  return lines.map((cells) => Object.fromEntries(head.map((name, place) => [name, cells[place]])));
}

test("a double click on Save says what was saved, and the audit log has no failure", async (t) => {
  await east.addCustomer("ann");
  const page = await open(t, "customers?customer=ann");
  for (const [place, gapMs] of [5, 20, 80, 150].entries()) {
    const blocked = place % 2 === 0;
    await page.getByLabel("Payments").selectOption(blocked ? "blocked" : "allowed");
    await doubleClick(page, "Save", gapMs);
    assert.match(await said(page), blocked ? /ann is blocked/ : /ann is not blocked/);
    assert.equal((await east.call("GET", "/v1/customers/ann/controls")).blocked, blocked);
  }
  // Whatever the timing was, a second tab sends a form that is surely stale.
  const twin = await open(t, "customers?customer=ann");
  for (const tab of [page, twin]) {
    await tab.getByLabel("Payments").selectOption("blocked");
    await press(tab, "Save");
    assert.match(await said(tab), /ann is blocked/);
  }
  assert.deepEqual(await outcomes("customers/ann/controls"), []);
});

test("a double click on Refund refunds once, and says so", async (t) => {
  for (const gapMs of [5, 20, 80]) {
    const [id, entry] = [`bea-${gapMs}`, await withRemittance(`bea-${gapMs}`)];
    const page = await open(t, entry);
    await page.getByLabel("Reason").fill("sent twice");
    await doubleClick(page, "Refund", gapMs);
    await isRefundedOnce(page, id);
    assert.deepEqual(await outcomes(entry), []);
  }
});

test("two limits for one asset are refused", async (t) => {
  await east.addCustomer("cy");
  const page = await open(t, "customers?customer=cy");
  await page.getByLabel("daily limits").fill("500 USD, 9000 USD");
  await press(page, "Save");
  assert.match(await said(page), /USD has two limits/);
  assert.deepEqual((await east.call("GET", "/v1/customers/cy/controls")).daily_limits, {});
});

test("a customer's name turns nothing around, and its phone number is found as people type it", async (t) => {
  await east.addCustomer("dee", { name: "Dee\u202e", phone: "+254700000001" }, { USD: "1240.75" });
  const readsForward = (page, text) =>
    page.evaluate((text) => {
      const walker = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
      while (walker.nextNode() && !walker.currentNode.data.includes(text));
      const left = (_, place) => {
        const [range, start] = [new Range(), walker.currentNode.data.indexOf(text) + place];
        range.setStart(walker.currentNode, start);
        range.setEnd(walker.currentNode, start + 1);
        return range.getBoundingClientRect().left;
      };
      return [...text].map(left).every((x, place, all) => !place || x > all[place - 1]);
    }, text);
  const page = await open(t, "customers");
  await page.getByLabel("Customer's id or phone").fill("+254 700-000-001 ");
  await press(page, "Show");
  assert.match(await said(page), /Dee\[U\+202E\] is not blocked/);
  assert.ok(await readsForward(page, "1,240.75 USD"));
  assert.ok(await readsForward(await open(t, "audit"), "+254700000001"));
});

test("a download is of the day in the form, and has the page's verdict", async (t) => {
  const firm = new Firm(site, network, "south", sqliteFile(site, "south"));
  await firm.setUp([]);
  const page = await open(t, "reconciliation", firm);
  await page.getByLabel("Day (UTC)").fill("2020-02-03");
  const verdicts = async () => [...new Set((await download(page)).map(({ day, alarms, balanced }) => `${day} ${alarms} ${balanced}`))];
  assert.deepEqual(await verdicts(), ["2020-02-03 0 true"]);
  await firm.addCustomer("hal", {}, { USD: "1" });
  await eventually("it is swept", async () => (await firm.call("GET", "/v1/status")).pending_deposits === 0);
  await firm.database.execute("UPDATE posted_balances SET amount = '99'");
  await press(page, "Show");
  assert.match(await said(page), /do not match/);
  assert.deepEqual(await verdicts(), ["2020-02-03 0 false"]);
});

test("a firm's name is no formula in a download", async (t) => {
  await withRemittance("gil");
  await east.database.execute("UPDATE posted_entries SET firm = '-a1' WHERE customer = 'gil'");
  const [{ day }] = await east.database.query("SELECT day FROM history WHERE customer = 'gil'");
  const firms = (await download(await open(t, `positions?day=${day}`))).map(({ firm }) => firm);
  assert.ok(firms.includes("'-a1"), firms.join());
});

test("a browser without a token is asked for one, and is told nothing about the books", async () => {
  const { status, headers, body } = await http(`${east.gateways[0].url}/office/audit`, { headers: { accept: "text/html" } });
  assert.deepEqual([status, headers["content-type"], /Basic/.test(headers["www-authenticate"]), /ledger/.test(body)], [401, "text/html; charset=utf-8", true, false]);
});

describe("while the network stands still", () => {
  test("a block and a refund are undecided, a report cannot be shown, and each page says so", async (t) => {
    const entry = await withRemittance("eve");
    await east.addCustomer("fay");
    const [refund, block, report] = await Promise.all([entry, "customers?customer=fay", "reconciliation"].map((path) => open(t, path)));
    await refund.getByLabel("Reason").fill("not hers");
    const key = await refund.locator("[name=key]").inputValue();
    await block.getByLabel("Payments").selectOption("blocked");
    const signal = (name) => Promise.all(network.nodes.map((node) => node.signal(name)));
    t.after(() => signal("SIGCONT"));
    await signal("SIGSTOP");
    await Promise.all([press(refund, "Refund"), press(block, "Save"), press(report, "Show")]);
    assert.match(await refund.locator("body").innerText(), /That is not decided yet/);
    assert.match(await block.locator("body").innerText(), /That is not decided yet/);
    assert.match(await report.locator("body").innerText(), /This cannot be shown now: no node gave a balance/);
    for (const [name, page] of Object.entries({ refund, block, report })) await isFitForAll(page, `office-stall-${name}`);
    // A back end's payment has no answer yet either, and that is no failure.
    const { body } = await east.send("POST", "/v1/payments?wait_ms=0", { from: "dee", to: "cy", amount: "1", asset: "USD" }, { key: "stalled" });
    const logged = await east.database.query(`SELECT detail FROM audit WHERE detail LIKE '%"stalled"%' ORDER BY sequence`);
    assert.deepEqual([body.code, JSON.parse(logged.at(-1).detail)], ["try_later", { idempotency_key: "stalled", undecided: "try_later" }]);

    await signal("SIGCONT");
    await eventually("the block is recorded by itself", async () => (await east.call("GET", "/v1/customers/fay/controls")).blocked);
    await eventually("the gateway is ready", async () => (await east.send("GET", "/ready")).status === 200);
    await press(block, "Send it again");
    assert.match(await said(block), /fay is blocked/);
    await press(refund, "Send it again");
    await isRefundedOnce(refund, "eve");
    await north.receiver.expect("refund.received", ({ details }) => details.reason === "not hers");
    assert.deepEqual([await outcomes(entry), await outcomes("customers/fay/controls")], [[{ idempotency_key: key, undecided: "try_later" }], [{ undecided: "try_later" }]]);
  });
});
