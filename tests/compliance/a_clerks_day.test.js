// What a clerk does in the back office: tells payments apart, refunds one, hands out receipts, mistypes, and searches the audit log.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { SCREENS, isFitForAll, launchBrowser, openOffice, rows } from "../gateway/browser.js";
import { Firm } from "../gateway/firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres, trellis } from "../gateway/processes.js";

const MARKUP = '<td><img src=x>"{to}|';

for (const [kind, screen] of [["SQLite", "desktop"], ["PostgreSQL", "phone"]]) {
  describe(`on ${kind} and a ${screen}`, () => {
    let site, network, browser, north, east;
    const open = (t, path, firm = east, token = firm.token) => openOffice(t, browser, `${firm.gateways[0].url}/office/${path}`, token, SCREENS[screen]);
    const [press, follow] = ["button", "link"].map((role) => (page, name, within = page) => Promise.all([page.waitForEvent("load"), within.getByRole(role, { name, exact: true }).first().click()]));
    const said = async (page) => (await page.locator("main").innerText()).replace(/\s+/g, " ");
    const typed = (page, ...labels) => Promise.all(labels.map((label) => page.getByLabel(label).inputValue()));
    const remit = (from, to, amount, purpose) => north.settle("/v1/remittances", { from, firm: "east", to, amount, asset: "USD", details: { purpose } }).then(() => east.receiver.expect("remittance.received", ({ details }) => details.purpose === purpose));
    const search = async (page, words) => {
      await page.getByLabel("Words").fill(words);
      await press(page, "Search");
      return (await rows(page)).map((row) => row.replace(/^\S+ \S+ \S+ | The whole entry$/g, ""));
    };

    before(async () => {
      site = await Site.open();
      network = await startNetwork(site, { charter: { ledger_ms: 0 } });
      north = new Firm(site, network, "north", sqliteFile(site, "north"));
      east = new Firm(site, network, "east", kind === "SQLite" ? sqliteFile(site, "east") : await startPostgres(site, "east-postgres"), { compliance: "# no rules" });
      [browser] = await Promise.all([launchBrowser(site), north.setUp([east]), east.setUp([north])]);
      await north.addCustomer("maria", { name: "Maria Lopez", phone: "+12025550101" }, { USD: "9000" });
      await north.addCustomer("omar", { name: `Omar ${MARKUP}` }, { USD: "9000" });
    });
    after(() => site?.close());

    test("two remittances of one amount show their senders, and a refund names its own before it is made", async (t) => {
      const address = await east.addCustomer("amina", { name: "Amina Otieno", phone: "+254700000001" });
      await remit("maria", "amina", "40", "rent");
      await remit("omar", "amina", "40", MARKUP);
      const page = await open(t, "customers?customer=amina");
      assert.ok((await said(page)).includes(`Id amina Phone +254700000001 Address ${address}`));
      assert.deepEqual((await rows(page)).map((row) => row.split("received ")[1]), [`Omar ${MARKUP} at north ${MARKUP} Refund`, "Maria Lopez at north +12025550101 rent Refund"]);
      await isFitForAll(page, "clerk-customer");
      await follow(page, "Refund", page.getByRole("row", { name: "Maria Lopez" }));
      assert.match(await said(page), /From Maria Lopez at north .* Up to 40.00 USD can go back/);
      await isFitForAll(page, "clerk-entry");
      await page.getByLabel("Reason").fill("she asked");
      await press(page, "Refund");
      assert.match(await said(page), /The refund is confirmed/);
      await isFitForAll(page, "clerk-refund");
      assert.equal((await north.receiver.expect("refund.received", () => true)).customer, "maria");
      await follow(page, "Payments");
      assert.match((await rows(page))[0], / refund amina Maria Lopez at north confirmed 40.00 USD/);
      await follow(page, "Incoming payments");
      assert.match((await rows(page))[1], /remittance amina Maria Lopez .* rent 40.00 refunded ?$/);
      await isFitForAll(page, "clerk-incoming");
    });

    test("the sender's firm and the payee's each download a receipt that verifies, with the office's scope", async (t) => {
      await east.addCustomer("baraka", {}, { USD: "5" });
      await east.addCustomer("bahati", {}, { USD: "5" });
      await east.settle("/v1/payments", { from: "bahati", to: "baraka", amount: "3.21", asset: "USD" });
      await remit("maria", "baraka", "12.34", "fees");
      const receipts = [["12.34", north, "payments", 0], ["12.34", east, "customers?customer=baraka", 0], ["3.21", east, "customers?customer=baraka", 1], ["5.00", east, "customers?customer=baraka", 2]];
      for (const [amount, firm, list, row] of receipts) {
        const page = await open(t, list, firm, firm.tokensWithout.read);
        await follow(page, /:/, page.getByRole("rowheader").nth(row));
        const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name: "Download the receipt" }).click()]);
        const printed = await trellis("wallet", "verify", await file.path(), "--genesis", join(network.dir, "genesis.json"), "--firm", "north");
        assert.ok(printed.includes(`${amount} USD`), printed);
        assert.equal((await firm.send("GET", new URL(file.url()).pathname, undefined, { token: firm.tokensWithout.office })).status, 403);
        for (const folded of await page.locator("summary").all()) await folded.click();
        assert.doesNotMatch(await said(page), /[{"]/);
        await isFitForAll(page, `clerk-receipt-${firm.name}-${row}`);
      }
    });

    test("a refund that is refused keeps what was typed, and pays once when it is corrected", async (t) => {
      await east.addCustomer("chege", {}, { USD: "3000" });
      const page = await open(t, `customers/chege/entries/${(await remit("maria", "chege", "2000", "a cow")).cursor}`);
      await page.getByLabel("Reason").fill(MARKUP);
      // The first is not read, and the second is refused on the ledger, which uses up its key.
      for (const amount of ["1,50", "2,000.01"]) {
        await page.getByLabel("Amount").fill(amount);
        await press(page, "Refund");
        assert.match(await said(page), /That did not work.* From Maria Lopez/);
        assert.deepEqual(await typed(page, "Amount", "Reason"), [amount, MARKUP]);
      }
      await isFitForAll(page, "clerk-refused-refund");
      await page.getByLabel("Amount").fill("1,500");
      await press(page, "Refund");
      assert.match(await said(page), /The refund is confirmed/);
      assert.deepEqual(await east.balances("chege"), { USD: "3500.00" });
    });

    test("limits that are refused stay in their form, and saving it again keeps a colleague's block", async (t) => {
      await east.addCustomer("dalia");
      const page = await open(t, "customers?customer=dalia");
      await page.getByLabel("daily limits").fill(MARKUP);
      await press(page, "Save");
      assert.match(await said(page), /That did not work.* dalia is not blocked/);
      assert.deepEqual(await typed(page, "daily limits"), [MARKUP]);
      await east.call("PUT", "/v1/customers/dalia/controls", { blocked: true });
      await page.getByLabel("daily limits").fill("1,000 usd, 60,000.50 KES");
      await press(page, "Save");
      assert.match(await said(page), /someone has changed.* dalia is blocked/);
      await isFitForAll(page, "clerk-refused-limits");
      await press(page, "Save");
      assert.deepEqual(await east.call("GET", "/v1/customers/dalia/controls"), { blocked: true, daily_limits: { USD: "1000", KES: "60000.50" } });
    });

    test("a payment's page says that its refund is pending, and later that it has expired", async (t) => {
      await east.addCustomer("hadiza");
      const { cursor, reference } = await remit("maria", "hadiza", "8", "soap");
      const page = await open(t, `customers/hadiza/entries/${cursor}`);
      const shows = (pattern) => eventually(`the page shows ${pattern}`, async () => (await page.reload(), pattern.test(await said(page))));
      // The sender's firm never hears of the refund, and the payee's is not there to cancel it.
      await north.gateways[0].signal("SIGSTOP");
      const unanswered = east.send("POST", `/v1/incoming/${reference}/refund`, { amount: "3" }, { key: "soap" }).catch(() => {});
      await shows(/A refund of 3.00 USD is pending/);
      assert.equal(await page.getByRole("button").count(), 0);
      const [{ expires_ms }] = (await east.call("GET", "/v1/payments?customer=hadiza")).payments;
      await Promise.all([east.gateways[0].kill(), unanswered]);
      await north.gateways[0].kill();
      await eventually("its time is up", () => Date.now() > expires_ms);
      await Promise.all([north, east].map((firm) => (firm.gateways[0].start(), firm.ready())));
      await shows(/A refund of 3.00 USD has expired, and moved no money.* Up to 8.00 USD/);
    });

    test("a token is shown no form that it cannot send", async (t) => {
      await east.addCustomer("esi");
      const { cursor } = await remit("maria", "esi", "1", "tea");
      for (const [path, scope] of [["customers?customer=esi", "review"], [`customers/esi/entries/${cursor}`, "pay"]]) {
        const forms = async (token) => (await open(t, path, east, token)).locator("form[method=post]").count();
        assert.deepEqual([await forms(east.token), await forms(east.tokensWithout[scope])], [1, 0]);
      }
    });

    test("the audit log is in words, and is searched by them, by a phone number and by day", async (t) => {
      await east.addCustomer("farida", { name: MARKUP, phone: "+254700000006" });
      await east.call("PUT", "/v1/customers/farida/controls", { blocked: true });
      await east.settle("/v1/payments", { from: "+254700000006", to: "amina", amount: "7", asset: "USD" }, { key: "a&b #1" });
      const page = await open(t, "audit");
      const [saved, blocked, paid] = [`save the customer farida, name ${MARKUP}, phone +254700000006`, "block farida", "pay 7 USD from +254700000006 to amina"].map((it) => `token all Asked to ${it}`);
      await isFitForAll(page, "clerk-audit");
      assert.deepEqual(await search(page, "Blocked FARIDA "), [blocked]);
      assert.deepEqual(await search(page, "save farida"), [saved]);
      for (const words of ["f_rida", "f%a", "' OR 1=1 --", "farida!"]) assert.deepEqual(await search(page, words), [], words);
      for (const words of ["farida", "+254 700-000-006"]) assert.deepEqual(await search(page, words), [paid, blocked, saved]);
      await page.locator("summary").first().click();
      await isFitForAll(page, "clerk-audit-search");
      await follow(page, "All entries with this key");
      assert.match((await rows(page))[0], /Failed \(blocked\): Asked to pay/);
      await page.getByLabel("Kind").selectOption("decisions");
      assert.deepEqual(await search(page, "farida"), [blocked]);
      await page.getByLabel("Last day").fill("2020-01-01");
      assert.deepEqual(await search(page, "farida"), []);
    });

    test("an entry of the audit log shows what a request removed", async (t) => {
      await east.addCustomer("imani", { phone: null });
      const page = await open(t, "audit?search=imani");
      await page.locator("summary").click();
      assert.match(await said(page), /Phone \(none\)/);
    });

    test("a search that has not read the whole log says so, and goes on from there", async (t) => {
      await east.addCustomer("gathoni");
      await east.database.execute("INSERT INTO audit SELECT MAX(sequence) + 1000000, MAX(time_ms), 'gateway', 'started', '{}', MAX(hash) FROM audit");
      const page = await open(t, "audit");
      assert.deepEqual(await search(page, "gathoni"), []);
      assert.match(await said(page), /Older entries may match/);
      await follow(page, "Older");
      assert.match((await rows(page)).join(), /save the customer gathoni/);
    });
  });
}
