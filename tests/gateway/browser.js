// The back office in headless Chromium. With SCREENSHOTS set to a folder, every page that is checked leaves a picture there.

import assert from "node:assert/strict";
import { join } from "node:path";

import axe from "axe-core";
import { chromium } from "playwright-core";

export const SCREENS = {
  desktop: { viewport: { width: 1280, height: 720 }, colorScheme: "light" },
  phone: { viewport: { width: 360, height: 740 }, colorScheme: "dark", isMobile: true },
};

/** So that it makes no connections of its own. */
const QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"];

/** Playwright turns the back/forward cache off, unless it is told not to. */
export async function launchBrowser(site, { hasCache = false } = {}) {
  const ignoreDefaultArgs = hasCache ? ["--disable-back-forward-cache"] : [];
  // Playwright would catch the signal by which the runner ends a file that has timed out.
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args: QUIET, ignoreDefaultArgs, handleSIGTERM: false });
  site.onClose(() => browser.close());
  return browser;
}

export async function openOffice(t, browser, url, password, screen) {
  const [page, faults] = [await browser.newPage({ ...screen, httpCredentials: { username: "any", password } }), []];
  page.on("console", (line) => line.text().includes("Content Security Policy") && faults.push(line.text()));
  t.after(() => page.close().then(() => assert.deepEqual(faults, [])));
  assert.equal((await page.goto(url)).status(), 200);
  return page;
}

/** A click returns once the next page has begun to arrive. Its later rows and its stylesheet may still be on their way. */
const untilWhole = (page) => page.waitForLoadState("load");

export async function isFitForAll(page, name) {
  await untilWhole(page);
  const { width } = page.viewportSize();
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}-${width}.png`), fullPage: true, caret: "initial" });
  assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= width, `${name} scrolls sideways`);
  assert.ok(await page.locator(".scrolls").evaluateAll((all) => all.every((it) => it.scrollWidth <= it.clientWidth)), `a table of ${name} is cut off`);
  await page.evaluate(axe.source);
  const { violations } = await page.evaluate(() => axe.run({ preload: false }));
  assert.deepEqual(violations.map(({ id, nodes }) => `${name}: ${id}: ${nodes[0].html}`), []);
}

export async function rows(page) {
  await untilWhole(page);
  return (await page.locator("tbody tr").allInnerTexts()).map((row) => row.split(/\s+/).join(" "));
}
