// The console in headless Chromium. With SCREENSHOTS set to a folder, it leaves a picture of every page there.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { appendFile, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import axe from "axe-core";
import { chromium } from "playwright-core";

import { startDevnet } from "./devnet.js";

const SCREENS = {
  desktop: { viewport: { width: 1280, height: 900 }, colorScheme: "light" },
  phone: { viewport: { width: 360, height: 740 }, colorScheme: "dark", isMobile: true },
};
const MARKUP = "<img src=x onerror=alert(1)>";

let devnet, browser, paid;

before(async () => {
  devnet = await startDevnet();
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", handleSIGTERM: false });
  await devnet.wallet("pay", "alice", "desk", "1234.56", "USD", "--reference", MARKUP);
  paid = await devnet.wallet("pay", "alice", "bob", "12.50", "USD", "--reference", "invoice 7");
});

after(async () => {
  await browser?.close();
  await devnet?.stop();
});

/** A tab that fails its test on a script error, a breach of the content policy, or a request to anywhere else. */
async function open(t, hash, { screen = "desktop", url = devnet.url } = {}) {
  const [page, faults] = [await browser.newPage(SCREENS[screen]), []];
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (line) => line.text().includes("Content Security Policy") && faults.push(line.text()));
  page.on("request", (request) => request.url().includes(url) || faults.push(request.url()));
  t.after(() => page.close().then(() => assert.deepEqual(faults, [])));
  await page.goto(`${url}/${hash}`);
  return page;
}

const shows = (page, text) => page.getByText(text).filter({ visible: true }).first().waitFor();
const titled = (page, name) => page.getByRole("heading", { level: 1, name }).waitFor();

async function isFitForAll(page, name) {
  const { width } = page.viewportSize();
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}-${width}.png`), fullPage: true });
  assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= width, `${name} scrolls sideways`);
  await page.evaluate(axe.source);
  const { violations } = await page.evaluate(() => axe.run());
  assert.deepEqual(violations.map(({ id, nodes }) => `${name}: ${id}: ${nodes[0].html}`), []);
}

async function download(page, button) {
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: button }).press("Enter")]);
  return file.path();
}

test("ledgers come in live, and the focus stays where it was", async (t) => {
  const page = await open(t, "");
  const newest = page.locator("[data-key=Ledgers] tbody a").first();
  await newest.focus();
  const focused = await page.locator(":focus").textContent();
  await page.waitForFunction((old) => document.querySelector("[data-key=Ledgers] tbody a").textContent !== old, focused);
  const kept = await page.evaluate((old) => {
    const link = document.querySelector(`[data-key=Ledgers] [data-key="${old}"] a`);
    return link === null || link === document.activeElement;
  }, focused);
  assert.ok(kept);
  await shows(page, "13,000,000.01");
});

test("a payment, its ledger and its payee are found by keyboard alone", async (t) => {
  const page = await open(t, "");
  await titled(page, "devnet");
  const search = async (text) => {
    await page.keyboard.type(`/${text}`);
    await page.keyboard.press("Enter");
  };
  await search(paid.id);
  for (const text of ["confirmed", "invoice 7", "12.50 USD"]) await shows(page, text);
  await devnet.wallet("verify", await download(page, "Download a receipt"));

  await search(paid.ledger);
  await titled(page, `Ledger ${paid.ledger}`);
  await page.waitForFunction(() => document.activeElement.tagName === "MAIN");
  for (const key of ["Tab", "Tab", "Tab", "Enter"]) await page.keyboard.press(key);
  await titled(page, "Payment");

  await search(devnet.addresses.bob);
  await shows(page, "+12.50 USD");
  assert.match(await readFile(await download(page, "Download CSV"), "utf8"), new RegExp(`${paid.id},invoice 7,12.50,`));
  await search("999999999");
  await titled(page, "Not here yet");
});

test("a payment's page says who paid whom, marks the change, and links each input to the payment that made it", async (t) => {
  const page = await open(t, `#/payment/${paid.id}`);
  const card = (title) => page.locator(`[data-key="${title}"] tbody tr`);
  await card("Who paid whom").waitFor();
  const links = await card("Who paid whom").locator("a").evaluateAll((links) => links.map((link) => link.hash));
  assert.deepEqual(links, [devnet.addresses.alice, devnet.addresses.bob].map((address) => `#/address/${address}`));
  assert.match(await card("Who paid whom").innerText(), /12\.50\sUSD/);
  assert.deepEqual((await card("Outputs").allInnerTexts()).map((row) => row.includes("change")), [false, true]);
  await card("Inputs").locator('a[href^="#/payment/"]').first().click();
  await shows(page, "1,234.56");
  await shows(page, "the genesis");
});

test("a ledger has totals, and a statement has counterparties and true dates", async (t) => {
  const page = await open(t, `#/ledger/${paid.ledger}`);
  assert.match(await page.locator("[data-key=Totals] tbody tr").innerText(), /^USD\s+12\.50\s+8,752\.94$/);
  const statement = await (await fetch(`${devnet.url}/v1/addresses/${devnet.addresses.bob}/statement`)).text();
  const lines = statement.split("\r\n").map((line) => line.split(","));
  assert.equal(lines.find((cells) => cells[4] === paid.id)[8], devnet.addresses.alice);
  assert.ok(Date.now() - Date.parse(lines.find((cells) => cells[1] === "genesis")[2]) < 3_600_000);
});

test("a reference is shown as text, whatever it holds", async (t) => {
  await shows(await open(t, `#/address/${devnet.addresses.desk}`), MARKUP);
});

async function searchFor(page, text) {
  await page.getByRole("searchbox").fill(text);
  await page.keyboard.press("Enter");
}

test("a reference cannot reverse the text around it", async (t) => {
  const { id } = await devnet.wallet("pay", "alice", "desk", "1", "USD", "--reference", "a\u202eb");
  const page = await open(t, `#/payment/${id}`);
  await shows(page, "0x61e280ae62");
  assert.ok(!(await page.locator("main").innerText()).includes("\u202e"));
});

test("a second search for an address shows its new balance", async (t) => {
  const [{ address }, page] = [await devnet.wallet("new", "shop"), await open(t, "")];
  await searchFor(page, address);
  await shows(page, "It holds nothing.");
  await devnet.wallet("pay", "alice", address, "7.25", "USD");
  await searchFor(page, address);
  await page.locator("[data-key=Balances]").getByText("7.25").waitFor({ timeout: 30_000 });
});

test("a ledger's hash leads to that ledger", async (t) => {
  for (const route of [paid.ledger, "latest"]) {
    const { hash, header } = await (await fetch(`${devnet.url}/v1/ledgers/${route}`)).json();
    const page = await open(t, "");
    await titled(page, "devnet");
    await searchFor(page, hash);
    await page.getByRole("heading", { level: 1, name: /^(Ledger|Payment)/ }).waitFor();
    assert.equal(await page.locator("h1").innerText(), `Ledger ${header.sequence}`);
  }
});

test("no statement is saved whose first day is after its last", async (t) => {
  const page = await open(t, `#/address/${devnet.addresses.bob}`);
  await page.getByLabel("First day").fill("2027-03-02");
  await page.getByLabel("Last day").fill("2027-03-01");
  await page.getByRole("button", { name: "Download CSV" }).dblclick();
  assert.match(await page.locator("output", { hasText: /saved/i }).innerText(), /after the last/);
});

test("a node that takes requests and answers none is not shown as voting, well before they time out", async (t) => {
  const page = await open(t, "");
  await page.locator("#state .good").waitFor();
  await page.route("**/v1/**", () => {});
  await page.locator("#state .badge:not(.good)").waitFor();
  assert.match(await page.locator("#state").innerText(), /may be out of date/);
  await page.unrouteAll();
  await page.locator("#state .good").waitFor();
});

test("the trust page shows who is down, the margins, and why an edit is refused", async (t) => {
  const key = join(devnet.dir, "admin/m09.key");
  const unsafe = ["--firm", "m09", "--key", key, "--rely-on", "1 of (m09)", "--unchecked"];
  await assert.rejects(devnet.trellis("trust", "propose", ...unsafe));
  await devnet.trellis("devnet", "stop", "m05", "m02-3", "--dir", devnet.dir);
  const page = await open(t, "#/trust");
  await page.getByRole("link", { name: "m02: weakened" }).waitFor();
  await page.getByRole("link", { name: "m05: down" }).press("Enter");
  for (const text of ["Firm m05", "m05-1 down", "m09 asks to need 1 of (m09)", "could close different ledgers"]) await shows(page, text);
  // m01 needs five of seven firms, and one of those is gone.
  await page.locator(".tiles .card", { hasText: "More that m01 can lose" }).getByText("1", { exact: true }).waitFor();
});

test("the day's page shows the payments, their wait, and the firm that has just been down", async (t) => {
  const page = await open(t, "#/day");
  await page.getByRole("img", { name: /m05 was first down/ }).waitFor();
  await page.getByRole("img", { name: "m01 was never down" }).waitFor();
  await devnet.wallet("pay", "bob", "desk", "1", "USD");
  for (const name of [/highest is (?!0\.00)[\d.]+ a second/, /highest is (?!0\.00)[\d.]+\ss$/]) await page.getByRole("img", { name }).waitFor();
});

/** A made-up day, with a gap where the node itself was down, and an hour without m03. */
function wholeDay() {
  const minute = (_, place) => {
    const [busy, isOut] = [1.2 + Math.sin(place / 229), place >= 600 && place < 660];
    const wait = { payments: 100, p50_ms: 700 + 50 * busy, p99_ms: isOut ? 1900 : 900 + 80 * busy };
    return { start_ms: place * 60_000, observed_ms: 60_000, payments: 150_000 * busy, wait, down_ms: isOut ? { m03: 60_000 } : {} };
  };
  return { minutes: Array.from({ length: 1440 }, minute).toSpliced(200, 40) };
}

for (const screen of Object.keys(SCREENS)) {
  test(`a whole day fits a ${screen}`, async (t) => {
    const page = await open(t, "#/", { screen });
    await page.route("**/v1/activity", (route) => route.fulfill({ json: wholeDay() }));
    await page.getByRole("link", { name: "Day" }).click();
    await page.locator("tr", { hasText: "m03" }).getByText("95.71%", { exact: true }).first().waitFor();
    await isFitForAll(page, "whole-day");
  });

  test(`every page fits a ${screen}, and passes the accessibility rules`, async (t) => {
    const pages = [
      ["overview", "#/", "devnet"],
      ["day", "#/day", "The last day"],
      ["trust", "#/trust", "Trust"],
      ["node", "#/node", "Node m01-1"],
      ["ledger", `#/ledger/${paid.ledger}`, "Ledger"],
      ["payment", `#/payment/${paid.id}`, "Payment"],
      ["unknown-payment", `#/payment/${"0".repeat(64)}`, "Payment"],
      ["address", `#/address/${devnet.addresses.alice}`, "Address"],
      ["mistyped-address", "#/address/trl1qqq", "Not found"],
    ];
    for (const [name, hash, title] of pages) {
      const page = await open(t, hash, { screen });
      await titled(page, title);
      await isFitForAll(page, name);
    }
  });
}

test("an account, its opening, a deposit and a transfer are shown, and its URLs stay text", async (t) => {
  const [key, file] = ["shop.key", "mandate.json"].map((name) => join(devnet.folder, name));
  const holder = (await devnet.trellis("key", "new", key)).trim();
  const admin = join(devnet.dir, "admin/m01.key");
  await devnet.trellis("account", "mandate", "shop", "--sponsor", "m01", "--holder", holder, "--key", admin, "--out", file);
  const opened = await devnet.trellis("account", "open", file, "--key", key, "--url", "https://<img/src=x>");
  const [address, ledger] = [opened.match(/trl1\w+/)[0], opened.match(/ledger (\d+)/)[1]];
  const deposit = await devnet.wallet("pay", "alice", address, "7.25", "USD");
  const { effects } = await (await fetch(`${devnet.url}/v1/ledgers/${ledger}/effects?account=${address}`)).json();
  const pages = [
    ["accounts", "#/accounts", "7.25 USD"],
    ["account", `#/address/${address}`, "https://<img/src=x>"],
    ["opening", `#/payment/${effects[0].id}`, "was opened"],
    ["credit", `#/ledger/${deposit.ledger}`, "Was paid 7.25 USD"],
  ];
  for (const screen of Object.keys(SCREENS)) {
    for (const [name, hash, text] of pages) {
      const page = await open(t, hash, { screen });
      await shows(page, text);
      await isFitForAll(page, name);
    }
  }

  // No command makes a transfer, so the deposit's replies are given the shape of one.
  const moves = [{ from: address, to: devnet.addresses.bob, to_party: true, asset: 0, amount: "333" }];
  const settled = { inputs: [], outputs: [], signers: [], transfer: { initiator: address, append: effects[0].id, place: 0, moves } };
  const page = await open(t, "#/accounts");
  await page.route(/\/(details|payments\?.*)$/, async (route) => {
    const reply = await (await route.fetch()).json();
    for (const payment of reply.payments ?? [reply.payment]) Object.assign(payment, settled);
    await route.fulfill({ json: reply });
  });
  for (const [query, title] of [[deposit.id, "Payment"], [`${deposit.ledger}`, "Ledger"]]) {
    await searchFor(page, query);
    await titled(page, title);
    await shows(page, "3.33 USD");
  }
});

test("a freezable asset, a freeze and a frozen owner are each shown as that", async (t) => {
  const { address } = await devnet.wallet("new", "suspect");
  for (const asset of ["USD", "KES"]) await devnet.wallet("issue", "mint", address, "250", asset);
  const { id } = await devnet.wallet("freeze", "mint", address, "KES");
  for (const screen of Object.keys(SCREENS)) {
    for (const [name, hash, text] of [["freezable", "#/", "KES (freezable)"], ["freeze", `#/payment/${id}`, "froze KES of"], ["frozen", `#/address/${address}`, "KES frozen"]]) {
      const page = await open(t, hash, { screen });
      await shows(page, text);
      assert.equal(await page.getByText(/USD (frozen|\(freezable)/).count(), 0);
      await isFitForAll(page, name);
    }
  }
});

test("it names the last ledger that it has shown, so that its node answers from no earlier one", async (t) => {
  const page = await open(t, "");
  await titled(page, "devnet");
  const request = await page.waitForRequest(/\/v1\//);
  assert.ok(request.headers()["trellis-min-ledger"] > 0);
});

test("it follows its node through a stop, and asks for a token where one is needed", async (t) => {
  const { name, api } = devnet.nodes.at(-1);
  const page = await open(t, "", { url: api });
  await titled(page, "devnet");
  await devnet.trellis("devnet", "stop", name, "--dir", devnet.dir);
  await titled(page, "No answer");
  const hash = createHash("sha256").update("sesame").digest("hex");
  const client = `\n[[api.clients]]\nname = "office"\ntoken_sha256 = "${hash}"\nrequests_per_s = 100\n`;
  await appendFile(join(devnet.dir, "nodes", name, "node.toml"), client);
  await devnet.trellis("devnet", "start", name, "--dir", devnet.dir);
  await titled(page, "This node needs a token");
  await isFitForAll(page, "token");
  await page.getByLabel("Token").fill("sesame");
  await page.keyboard.press("Enter");
  await titled(page, "devnet");
});

test("in a stall it says whom the node is waiting for", async (t) => {
  await devnet.trellis("devnet", "stop", "m04", "m06", "m07", "--dir", devnet.dir);
  const page = await open(t, "");
  await shows(page, /overdue.*m04-1/);
  assert.doesNotMatch(await page.locator(".tiles").innerText(), /a ledger every/);
  await isFitForAll(page, "stall");
});
