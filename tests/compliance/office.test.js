// The back office's pages for reviews, blocks, refunds and the audit log, in headless Chromium.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { SCREENS, isFitForAll, launchBrowser, openOffice, rows } from "../gateway/browser.js";
import { Firm, http } from "../gateway/firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "../gateway/processes.js";

let site, network, browser, north, east;

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  north = new Firm(site, network, "north", sqliteFile(site, "north"));
  east = new Firm(site, network, "east", await startPostgres(site, "east-postgres"), { screens: true, compliance: 'approval_above = { USD = "1000" }' });
  [browser] = await Promise.all([launchBrowser(site), north.setUp([east]), east.setUp([north])]);
  await north.addCustomer("maria", { name: "Maria Lopez" }, { USD: "100000" });
  east.receiver.screen = ({ data }) => (data.amount === "75.00" ? { verdict: "hold", reason: data.customer.endsWith("phone") ? "<b>markup</b> about a list." : "the sender's name is close to one on a list." } : { verdict: "allow" });
});
after(() => site?.close());

for (const screen of Object.keys(SCREENS)) {
  test(`on a ${screen}, staff decide reviews, approve a refund, block a customer and check the audit log`, async (t) => {
    const [id, url] = [`wanjiru-${screen}`, east.gateways[0].url];
    await east.addCustomer(id, { name: "Wanjiru Kamau" });
    let sent;
    for (const amount of ["75", "2500"]) sent = await north.settle("/v1/remittances", { from: "maria", firm: "east", to: id, amount, asset: "USD" });
    await east.receiver.expect("review.allowed", ({ proposal }) => proposal.customer === id);
    await east.receiver.expect("review.held", ({ proposal }) => proposal.customer === id);
    const [clerk, officer] = await Promise.all([east.token, east.tokensWithout.pay].map((token) => openOffice(t, browser, `${url}/office/customers`, token, SCREENS[screen])));
    const press = (page, name, within = page) => Promise.all([page.waitForEvent("load"), within.getByRole(name === "Reviews" || name === "Audit log" ? "link" : "button", { name, exact: true }).click()]);

    await clerk.getByLabel("Customer's id or phone").fill(id);
    await press(clerk, "Show");
    assert.match(await clerk.getByRole("status").innerText(), /is not blocked.\nThey have 2,575.00 USD, of which 75.00 is under review/);
    await isFitForAll(clerk, "office-customer");
    await clerk.getByRole("row", { name: "2,500.00 USD" }).getByRole("link", { name: "Refund" }).click();
    await clerk.getByLabel("Reason").fill("sent twice");
    await press(clerk, "Refund");
    assert.match(await clerk.getByRole("status").innerText(), /Nothing is paid yet/);
    await press(clerk, "Reviews");
    assert.equal(await clerk.getByRole("article").last().getByRole("button", { name: "Allow" }).count(), 0);

    await press(officer, "Reviews");
    assert.match((await officer.getByRole("article").allInnerTexts()).join(), /75.00 USD to[^]*(<b>markup<\/b> about|one on) a list[^]*from Maria Lopez at north[^]*2,500.00 USD from[^]*needs a second approver/);
    await isFitForAll(officer, "office-reviews");
    for (const verdict of ["Refuse", "Allow"]) {
      const card = officer.getByRole("article").first();
      await card.getByLabel("Note").fill("spoke to the customer");
      await card.getByLabel("Note").press("Enter");
      await press(officer, verdict, card);
    }
    assert.equal(await officer.getByRole("article").count(), 0);
    await north.receiver.expect("refund.received", ({ refund_of }) => refund_of === sent.id);

    await eventually("it shows", async () => (await officer.goto(`${url}/office/customers?customer=${id}`), (await rows(officer)).join().includes("2,500.00 USD remittance received Maria Lopez at north 2,500.00 refunded")));
    await officer.getByLabel("Payments").selectOption("blocked");
    await officer.getByLabel("daily limits").fill("300 USD");
    await press(officer, "Save");
    assert.match(await officer.getByRole("status").innerText(), /is blocked/);
    assert.deepEqual(await east.call("GET", `/v1/customers/${id}/controls`), { blocked: true, daily_limits: { USD: "300" } });

    await press(officer, "Audit log");
    await press(officer, "Check the whole log");
    assert.match(await officer.getByRole("status").innerText(), /The log is intact/);
    assert.match((await rows(officer))[0], new RegExp(`token no-pay Asked to block ${id}, with the daily limits 300 USD`));
    await isFitForAll(officer, "office-audit");
  });
}

test("a form that was opened before a colleague's block does not undo it", async (t) => {
  await east.addCustomer("otieno");
  const clerk = await openOffice(t, browser, `${east.gateways[0].url}/office/customers?customer=otieno`, east.token, Object.values(SCREENS)[0]);
  await east.call("PUT", "/v1/customers/otieno/controls", { blocked: true });
  await clerk.getByLabel("daily limits").fill("300 USD");
  await Promise.all([clerk.waitForEvent("load"), clerk.getByRole("button", { name: "Save" }).click()]);
  assert.deepEqual(await east.call("GET", "/v1/customers/otieno/controls"), { blocked: true, daily_limits: {} });
  assert.match(await clerk.locator("body").innerText(), /someone has changed/i);
  await isFitForAll(clerk, "office-stale-form");
});

test("a customer's page says which of its assets an issuer has frozen", async (t) => {
  await east.addCustomer("kamau", { name: "Kamau Njoroge" }, { KES: "5000", USD: "40" });
  await network.wallet("freeze", "mint", east.customers.get("kamau"), "KES");
  await east.receiver.expect("address.frozen", ({ customer }) => customer === "kamau");
  for (const screen of Object.values(SCREENS)) {
    const clerk = await openOffice(t, browser, `${east.gateways[0].url}/office/customers?customer=kamau`, east.token, screen);
    assert.deepEqual((await clerk.locator("main").innerText()).match(/frozen their \w+/g), ["frozen their KES"]);
    await isFitForAll(clerk, "office-frozen");
  }
});

test("a form counts only from the gateway's own pages, and only with the scope that the API needs", async () => {
  const shown = JSON.stringify(await east.call("GET", "/v1/customers/wanjiru-phone/controls"));
  const post = (token, from) => {
    const headers = { authorization: `Basic ${btoa(`any:${token}`)}`, "sec-fetch-site": from, "content-type": "application/x-www-form-urlencoded" };
    return http(`${east.gateways[0].url}/office/customers/wanjiru-phone/controls`, { method: "POST", headers, body: `blocked=false&daily_limits=&${new URLSearchParams({ shown })}` });
  };
  const replies = [await post(east.token, "cross-site"), await post(east.tokensWithout.review, "same-origin"), await post(east.token, "same-origin")];
  assert.deepEqual(replies.map(({ status }) => status), [401, 403, 303]);
});

test("another site can link to a page, but cannot make a clerk's browser ask partners about payees", async () => {
  const get = (path, from) => http(east.gateways[0].url + path, { headers: { authorization: `Basic ${btoa(`any:${east.token}`)}`, "sec-fetch-site": from } });
  const replies = [...["cross-site", "same-site", "same-origin"].map((from) => get("/v1/firms/north/payees/maria", from)), get("/office/reviews", "cross-site")];
  assert.deepEqual((await Promise.all(replies)).map(({ status }) => status), [401, 401, 200, 200]);
});
