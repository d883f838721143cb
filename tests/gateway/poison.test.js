// A partner sends remittances by the ten thousand. The books that receive them must go on, also if they have to post them all at once.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { loseSpare, whileStopped } from "./setbacks.js";

const [REMITTANCES, AT_ONCE] = [34_000, 500];

async function goesOnAfter(t, details) {
  const site = await Site.open();
  t.after(() => site.close());
  const network = await startNetwork(site);
  const north = new Firm(site, network, "north", await startPostgres(site, "north-postgres"), { remittances: "limits.requests_per_s = 100000" });
  const west = new Firm(site, network, "west", sqliteFile(site, "west"));
  await Promise.all([north.setUp([west]), west.setUp([north])]);
  await north.addCustomer("payee");
  await west.addCustomer("payer", {}, { USD: `${REMITTANCES / 100}` });

  let [left, began] = [REMITTANCES, Date.now()];
  const sendSome = async () => {
    while (left-- > 0) {
      const sent = await west.settle("/v1/remittances", { from: "payer", firm: "north", to: "payee", amount: "0.01", asset: "USD", details });
      assert.equal(sent.status, "confirmed", sent.message);
    }
  };
  await Promise.all(Array.from({ length: AT_ONCE }, sendSome));
  t.diagnostic(`they took ${Date.now() - began} ms`);
  assert.deepEqual((await north.receiver.expect("remittance.received", () => true)).details, details);

  await whileStopped(north, () => Promise.all([north.database.empty(), loseSpare(north)]));
  const amount = (REMITTANCES / 100).toFixed(2);
  assert.deepEqual(await eventually("the books have gone on", () => north.balances("payee")), { USD: amount });
  assert.equal((await north.settle("/v1/payments", { from: "payee", to: "payee", amount, asset: "USD" })).status, "confirmed");
  const status = await readFile(`/proc/${north.gateways[0].pid}/status`, "utf8");
  t.diagnostic(`the gateway's memory peaked at ${Math.round(status.match(/VmHWM:\s+(\d+)/)[1] / 1024)} MiB`);
}

test("the books go on after many remittances", (t) => goesOnAfter(t, { purpose: "school fees" }));

/** Sixteen details of 243 characters, with names as long. JSON doubles each quotation mark whenever it is nested. */
const LONG_DETAILS = Object.fromEntries([..."abcdefghijklmnop"].map((letter) => [letter.padEnd(243, '"'), "".padEnd(243, '"')]));
test("the books go on after many remittances whose details are long", (t) => goesOnAfter(t, LONG_DETAILS));
