// The devnet's gateways as a newcomer meets them: the README's command, and the back office in headless Chromium.
// With SCREENSHOTS set to a folder, it leaves a picture of every page there.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { SCREENS, isFitForAll, launchBrowser, openOffice, rows } from "./browser.js";
import { Site, clearOfMidnight, eventually, run, startNetwork } from "./processes.js";

let site, network, browser, paid;

before(async () => {
  await clearOfMidnight();
  site = await Site.open();
  network = await startNetwork(site, { file: "small.toml", options: ["--gateways"] });
  browser = await launchBrowser(site);
  const readme = await readFile(new URL("../../README.md", import.meta.url), "utf8");
  const [command] = readme.match(/^curl .*\\\n.*$/m);
  paid = JSON.parse(await run("bash", ["-c", command.replace("http://127.0.0.1:7530", network.gateways[0].api)]));
});
after(() => site?.close());

const open = (t, gateway, screen = "desktop") => openOffice(t, browser, network.gateways[gateway].api, "devnet", SCREENS[screen]);

async function csv(page) {
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name: "Download as CSV" }).click()]);
  return (await readFile(await file.path(), "utf8")).trim().split("\r\n").map((line) => line.replace(/^[^,]*,/, ""));
}

test("the README's one command sends dollars to a phone number in shillings", () => {
  assert.deepEqual([paid.status, paid.to, paid.received_amount, paid.received_asset], ["confirmed", "+254700000001", "3231.25", "KES"]);
  assert.ok(network.printed.some((line) => line.includes(`curl ${network.gateways[0].api}/v1/remittances`)));
});

for (const screen of Object.keys(SCREENS)) {
  test(`on a ${screen}, the back office shows the day's books and positions, as pages and as CSV`, async (t) => {
    const page = await open(t, 2, screen);
    await eventually("the desk has seen the trade", async () => (await page.reload(), (await rows(page))[0].startsWith("USD 0.00 25.00")));
    assert.match(await page.getByRole("status").innerText(), /The books match the ledger/);
    assert.deepEqual(await rows(page), ["USD 0.00 25.00 0.00 25.00 25.00 1", "KES 0.00 13,000,000.00 3,231.25 12,996,768.75 12,996,768.75 2"]);
    assert.equal((await csv(page))[2], "KES,0.00,13000000.00,3231.25,12996768.75,12996768.75,2,0,0,true,true");
    await isFitForAll(page, "office-reconciliation");

    await page.getByRole("link", { name: "Net positions" }).click();
    assert.deepEqual(await rows(page), ["m01 KES -3,231.25 0.00 3,231.25 1", "m01 USD 25.00 25.00 0.00 1"]);
    assert.deepEqual(await csv(page), ["firm,asset,received,sent,net,entries", "m01,KES,0.00,3231.25,-3231.25,1", "m01,USD,25.00,0.00,25.00,1"]);
    await isFitForAll(page, "office-positions");

    await page.getByLabel("Day (UTC)").fill("2099-01-01");
    await page.getByRole("button", { name: "Show" }).click();
    await page.getByText("There were none on this day").waitFor();
    await page.getByRole("link", { name: "Reconciliation" }).click();
    assert.equal((await rows(page))[0], "USD 25.00 0.00 0.00 25.00 25.00 0");
  });
}

test("the page names what differs in doctored books", async (t) => {
  await run("sqlite3", ["-cmd", ".timeout 30000", join(network.dir, "gateways/m01-gateway/books.sqlite"), "UPDATE posted_entries SET amount = amount + 1 WHERE kind = 'deposit'"]);
  const page = await open(t, 0);
  assert.match(await page.getByRole("status").innerText(), /do not match/);
  assert.ok((await rows(page)).includes("maria balance by entries USD 975.01 975.00"));
  await isFitForAll(page, "office-differences");
});
